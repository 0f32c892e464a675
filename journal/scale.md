# Scaling out

Groups share nothing, so I expected a straight line, and got one: 657 and 655 withdrawals a second for each machine at 250 and 535 machines, at the same load for each group. The figures are in `docs/performance.md`. What decides a fleet's p99 is its worst group.

## The first run at 250 machines missed
At 195,000/s the overall p99 was 1.6 s, and with two operators down the busiest groups fell 17 s behind. The audit passed. Two causes:

- Signers ran two threads on their one core, which cost about a tenth of it (`one-core.md`).
- Five signers carry five sevenths of what seven do. The busiest groups were at 8,100/s, above that.

With one thread and 165,000/s, no group passed 0.72 s through the same faults. So size a group for the load that five signers can carry.

## Unexplained
The 250-machine fleet had groups over 1 s at 6,900/s each on average, while the 535-machine fleet had none at 7,700/s. The smaller fleet had by then paid 43 million requests from pools of a million coins, and needed 1.09 inputs for each against 1.05. One group was the worst in most of its runs, so a slow machine is the other candidate. I did not separate the two.

## Not done
- 1,000 machines could not be had. 571 were up at most, and 535 of them made whole groups.
- The 60-machine run is incomplete. The load began before the group with 30 million coins had imported them, and one load machine gave up, taking two groups with it. The other five confirmed 27,625 of 27,704 a second, with a worst p99 of 278 ms.
- CPU by role was recorded at 250 machines only, and only for the processes that no fault touched.
- The fleet's runs are 40 to 120 s long. Only a single group was run for ten minutes.
