# Scaling out

Groups share nothing, so I expected a straight line, and got one: 657 and 655 withdrawals a second for each machine at 250 and 535 machines, at the same load for each group. The figures are in `earlier-figures.md`. What decides a fleet's p99 is its worst group.

## The first run at 250 machines missed
At 195,000/s the overall p99 was 1.6 s, and with two operators down the busiest groups fell 17 s behind. The audit passed. Two causes:

- Signers ran two threads on their one core, which cost about a tenth of it (`one-core.md`).
- Five signers carry five sevenths of what seven do. The busiest groups were at 8,100/s, above that.

With one thread and 165,000/s, no group passed 0.72 s through the same faults. So size a group for the load that five signers can carry.

## Unexplained
The 250-machine fleet had groups over 1 s at 6,900/s each on average, while the 535-machine fleet had none at 7,700/s. The smaller fleet had by then paid 43 million requests from pools of a million coins, and needed 1.09 inputs for each against 1.05. One group was the worst in most of its runs, so a slow machine is the other candidate. I did not separate the two.

## Not done at that size
- 1,000 machines could not be had. 571 were up at most, and 535 of them made whole groups.
- The 60-machine run is incomplete. The load began before the group with 30 million coins had imported them, and one load machine gave up, taking two groups with it. The other five confirmed 27,625 of 27,704 a second, with a worst p99 of 278 ms.
- CPU by role was recorded at 250 machines only, and only for the processes that no fault touched.
- The fleet's runs are 40 to 120 s long. Only a single group was run for ten minutes.

## A thousand machines, and two operators down
Release 0.2.0 confirmed a million a second in 136 groups, and failed when two operators lost power. Five survivors each had to sign everything, ECDSA was half of their core, and serving the two on their return took the rest.

| worst group's p99, ms (groups over 1 s) | 0.2.0 | 7 groups at 6d14b94 | b1ea39e |
|---|---|---|---|
| all up | 787 (0) | 518 (0) | 346 (0) |
| two down | 26,214 (57) | 1,216 (2) | 608 (0) |
| they return | 19,046 (80) | 1,062 (2) | 896 (0) |
| afterwards | 5,325 (1) | 326 (0) | 512 (0) |

The last two columns have vector signing, at the same load for each group. Each is one run, on other machines at another hour, so the hosts' mood is in them too. The margin is a tenth: don't expect every run to pass.

**The rehearsal paid.** Seven groups cost about a fiftieth of the large run, and showed two faults that would have spoilt it. The wait crept up for as long as two were down, and stopped doing so once the five wrote no history for them and reclaimed less (`background.md`). And one load machine could not pass 80,000 a second (`load-host.md`). I had expected the worst of 136 groups to be two or three times the worst of seven.

**Two million.** 131 groups stayed under 1 s. The other five were exactly those of one ledger node. A ledger node needs about 5.3 of its six cores for five groups at that rate (computed), so a slightly slow one falls behind. That sum came only once the machines were starting. Eight cores, or four groups a node, is the next thing to try.

**What limits a group now.** With vector signing at 21,000 a second, in % of a one-core machine: the plan 13.5, of which the index of ids is 5.4; signing 13; checkpoints and their writes 5; reading blocks 6; the API 3; and outside the process the tunnel 9.5 and the kernel's workers 7. Nothing else is over 3. The slowest of the five is 96 to 100% busy while the mean is 77 to 87%, because they take each round together.

With default signing the gain is 1.1 to 1.2 times, against an aim of 1.3. ECDSA is then more than half of the process, and all that is left to cut there is inside libsecp256k1 (`vector-signing.md`).

**Bursts flatter.** I first offered for ten minutes about what the 25 s runs had confirmed: 14,000 a second by default and 24,000 with vector signing. Neither held (p99 5.1 and 11.9 s). At 12,000 and 20,000 both did (570 and 800 ms). An overloaded run's rate is a ceiling, not a load to plan for. I ran no 0.2.0 beside these, so they give no ratio.
