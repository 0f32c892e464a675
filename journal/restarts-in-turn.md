# Restarts in turn, across four sites

## The problem

One signer is dead, and the other six restart in turn under 8,000 requests a second. `scripts/cases/run.py rolling` leaves 6 s between one's start and the next one's end. `rolling-fast` leaves 4 s, and its dead signer is in Ireland, so Tokyo is often needed. With 3 million coins, release 0.7.0 had a p99 of 2.9 s in the first and 10.3 s in the second.

I sampled every signer's metrics once a second, and logged whom each block supported.

## Where the time goes

| cause | how it showed | remedy |
|---|---|---|
| Only four are ready. | A start took 2.1 to 4.4 s, and catching up 2.5 to 3.4 s more. Every wait of over 2 s in `rolling` lay in such a stretch. | A quicker start, which has its own entry. |
| One signer's blocks are full. | A block holds 1,000 requests, and with Tokyo needed there are six or seven rounds a second. Up to 8,800 requests waited at the nearest signer, and none at the rest. | The client spills over. |
| Signers disagree on who is on probation. | After three of six returns, 13 to 16 rounds had a slot in dispute. The p99 of those seconds was 1.3 s, against 0.75. | The records outlast a restart. |
| Rounds grow with the load. | Distance allows 67 ms, or 117 with Tokyo. They took 100 and 150, and up to 250 on a busy host. | None |

## The client spills over

The client chose by latency, which shows a queue only once the requests in it are answered. It now counts the withdrawals that it has open at each signer. An answer takes about four rounds, so whatever is beyond 3,000 waits for a block, however long rounds are. That wait is added to the signer's.

With one signer dead in Virginia and one in Ireland, each second's p99 over the last ten of 20 s was 1.5 to 2.3 s without it, and 1.1 to 1.4 s with it. The whole runs had 2.6 and 2.7 s, since the second began worse: both signers died while the group was still cold. That is one run each.

Larger blocks would also serve other clients. But a liar could then make blocks that only the upgraded half of a group accepts.

## Probation outlasts a restart

Each signer works out from the order who keeps falling out of step, and leaves such a member out of the cohort for up to 512 rounds. A signer that restarted forgot that. With seven up, one dissenter does no harm. With six, it and the member itself are two supporters, and the other four are too few to skip the slot.

The records are now stored with the distances at each checkpoint. In the next run of `rolling`, signers differed on the cohort in 8 rounds, where they had in 79. Rounds with a dispute fell from 48 to 17.

I first took the disagreement to be about the returning signer's own record. It was about everyone's: the benchmark deposits its coins before it stages the distances, and those quick rounds give every signer three strikes.

## Results

The p99 in seconds, one run each. Other work shared the host, and the CPU time of a request, in brackets, shows how much it slowed a run. That matters more than most changes do.

| program | `rolling` | `rolling-fast` |
|---|---|---|
| 0.7.0 | 2.87 (72 µs) | 10.3 (72 µs) |
| with detours, and some cheaper signing and upkeep | | 3.0 (58 µs) |
| and the spill-over | | 17.0 (69 µs) |
| and the quicker start | 1.24 (63 µs) | |
| and the records, and the changes to backlogs | 1.89 (64 µs) | 2.43 (59 µs) |

## What stands in the way

- **With Tokyo needed, calm seconds have a p99 of 1.3 to 1.4 s.** A block waits for the epoch before it to be applied, and at this rate there are no forecasts.
- **Admission deals out room by the round.** In the run of 17 s, rounds took 200 to 250 ms after an outage. Five signers then took 6,300 a second with half their CPU idle, so the backlog grew.
- **A death stops the order's reading of the ledger for 12 rounds,** if the dead signer was to carry a large deposit's report. Clients still hear of confirmations, but admission slows.
- **Members wait two rounds for a dead one,** though its connections have closed. A link that is merely reset would put a slot in dispute otherwise, so I left it.
- **While most signers are on probation, none is.** A cold signer is then a member at once, and cost five disputed rounds in one return.
- A signer that copies a peer's state still misses the strikes of the epochs between.
