# Quiet treasuries beside a flood

**Problem.** With 100 treasuries at 2,000 a second and one that floods, the others' p99 was 0.8 to 1.2 s. The aim is 250 ms.

I expected an unfair queue. The signers' own stage timers showed none: signing took a quiet request 30 ms, but a round took 45 ms, and a payment needs about ten.
