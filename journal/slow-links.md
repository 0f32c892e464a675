# Promise 5 on slow links

**Problem.** With `--seed 4 --rate 6000 --link-mbits 50 --fault-length 1s --flips 0`, the outside check once noted 10.9 s from the fifth signer's return until a new request finished. Two wastes were found and removed. **The check still fails when its cores are [short](#short-of-cpu).**

## Runs
All used those flags and the usual limits, on a 32-core machine with a load average of up to 77, whose other work shared the same cores. "Alone" is a copy of the checker that plays only the two episodes that leave five signers, three of them behind. "Ready" is from the return until all three have recovered, and "new request" is the checker's note.

| program | checker | cores | ready, s | new request, s | longest wait | promise 5 |
|---|---|---|---|---|---|---|
| 1f19fe4 | whole | 8 | 1.5, 3.2 | 3.0, 4.5 | 4.6 s | held |
| 1f19fe4 | alone | 4 | 1.1, 2.1, 2.3, 1.7 | 2.1, 6.2, 12.4, 11.2 | 27.1 s | **broken** for 18,696 requests |
| 81261b0 | alone | 8 | 1.6, 1.9, 2.0, 1.7, 2.8 | 3.6, 3.1, 2.5, 3.5, 9.7 | 12.3 s | **broken** for 421 |
| 865d7f7 | whole | 8 | 1.9 | 4.1 | 7.9 s | held |
| 865d7f7 | alone | 8 | 1.4, 1.0, 1.4, 0.9, 1.9, 2.8, 2.6 | 2.2, 3.4, 2.1, 2.7, 4.5, 7.0, 2.8 | 5.5 s | held |
| 865d7f7 | whole | 8 | 1.8 | 2.8 | 16.3 s | **broken** for 1,567 |
| 865d7f7 | alone | 4 | 0.8, 1.1, 1.9, 1.6, 2.8 | 1.9, 1.5, 9.8, 3.1, 9.1 | 17.9 s | **broken** for 4,500 |

The three broken runs of "alone" also had pauses of 1.04 to 1.19 s, against a limit of 1 s. Promises 1 to 4 held in all. Two more runs logged each bulk message, and were stopped after 36 s without a verdict: ready took 1.6, 1.0, 1.6 and 1.4 s before the change, and 1.4, 1.1, 1.5 and 1.6 s after. So no gain in time is shown beyond the noise.

## What the bytes need
A connection carries 6.25 MB a second, and two signers are ahead.

| | bytes | least time | measured |
|---|---|---|---|
| History of a 2 s absence, from one peer | 2.5 to 3 MB | 0.4 to 0.5 s | 0.5 to 0.8 s |
| A copy of the state, from two | 13 to 37 MB | 1.0 to 3.0 s | 1.2 to 2.8 s |
| Payments, on the busiest connection | about 1 MB a second | a sixth of the link | |

**Wrong guess:** that the links were what took 10 s.

## Where the rest goes
Each second without a quorum leaves 6,000 requests with the checker. It resends at most 12,500 a second, oldest first, each batch to one random signer. With 35,000 waiting, a request gets one try every 3 s. Two signers in seven are dead, and the operators pause every few seconds.

- The request of 12.4 s had four tries: `no_quorum` just before the quorum was back, `paused`, a dead signer, and then an acknowledgement in 1.3 s. The group had been ready since 2.3 s.
- A request that the judge gave 10.3 s had 16 failed tries: eight at dead signers, four `recovering`, three `paused` and one `overloaded`.
- On four cores the group took 6,000 to 8,000 new requests a second between pauses, so the backlog never drained.

The requests of the run with 16.3 s were not traced. Its slow ones were first sent before any of these episodes.

## The waste
A signer whose next rounds had been dropped asked for blocks, and got the latest 1 MB instead. It could not use them, and asked again. In one episode three signers got 2.7, 4.4 and 6.5 MB of blocks, of which about 10 MB in all were repeats. A reply with 71 kB of history took 190 ms behind them, and one signer began a needless copy. Since 865d7f7 an answer ends at the first round that is gone. In the same episode they then got 0.01, 0.1 and 1.3 MB.

## Short of CPU
Six whole runs had the same flags and eight cores, which other work used too. Their number was fixed beforehand: two of a060c04, and four of dadde45. Every second, the kernel's counters gave the idle time of those cores, and the time that the run's threads waited for one. Both are means over the 60 s of load. Tests of another kind shared the cores for the last seconds of the second run's load.

| program | load average | idle cores | threads waiting | tries `overloaded`, thousands of requests | median wait | longest | slowest pause |
|---|---|---|---|---|---|---|---|
| a060c04 | 20 to 53 | 0.6 | 28 | 132 | 1.08 s | **14.3 s**, and 307 over 10 | **1.13 s** |
| a060c04 | 22 to 45 | 1.3 | 17 | 55 | 0.34 s | 7.2 s | 0.41 s |
| dadde45 | 28 to 40 | 2.1 | 12 | 32 | 0.24 s | 4.2 s | 0.55 s |
| dadde45 | 56 to 72 | 1.5 | 17 | 45 | 0.35 s | 5.6 s | 0.88 s |
| dadde45 | 29 to 44 | 1.7 | 17 | 34 | 0.39 s | 5.0 s | 0.45 s |
| dadde45 | 58 to 86 | 1.4 | 22 | 62 | 0.65 s | **11.4 s**, and 210 over 10 | **1.08 s** |

The verdict follows the threads that waited, and shows nothing about the change. Pauses and outages take 17 to 20 s of the 60, and the load goes on through them. So the group must take about 8,700 requests a second in the rest. When it gets the CPU it drains a backlog at 13,000, which is as fast as the checker resends. Otherwise it takes 7,000 to 10,000, the backlog stays, and a request gets a try every 1 to 2 s. The checker and its proxies used 36% of the run's CPU in one profile of 8 s. The signers' part had no peak.

| slowest request | failed tries | dead | `recovering` | `paused` | `overloaded` | then |
|---|---|---|---|---|---|---|
| 14.3 s | 17 | 4 | 4 | 6 | 3 | acknowledged in 1.4 s |
| 11.4 s | 12 | 4 | 6 | 2 | 0 | acknowledged in 2.0 s |

No signer held those calls: `recovering` and `overloaded` came within 0.42 s, and mostly within 0.2. The checker doesn't use `retry_after_ms`. In the second, an empty disk took 5 s to be ready, against under 2 s with CPU to spare, so two signers in seven were of no use for all that time. The samples in both slow pauses show over 30 threads waiting. They were not traced further.

## One peer at a time
A signer that lacked blocks asked the next peer after 25 ms, whether or not an answer was arriving. To count the repeats, the run was given five cores, which starves it as above, and was stopped after the load. Each variant ran once, at a load average of 27 to 117. A repeat is a block from another than its author that the signer had already, or was past.

| variant | requests for blocks since a round | answers, MB | repeats, MB | p99 until acknowledged, outside outages |
|---|---|---|---|---|
| a060c04 | 444 | 205 | 184 | 9.1 s |
| queues that hold 2 s (`QueuedFor`) | 485 | 271 | 286 | 8.8 s |
| ask nobody while rounds complete (`experiments/variants/backfill-by-rounds.patch`) | 254 | 175 | 181 | 7.8 s |
| **wait for the asked peer's answer to end** (dadde45) | 198 | 92 | 118 | 8.2 s |

On eight cores, a060c04 had only 35 MB of repeats.

- **Longer queues** cut `overloaded` from 191,000 requests to 75,000, and gained nothing. As many were late: 1,937 against 1,887.
- **Rounds were the wrong sign.** A full round takes longer than 25 ms on such a link, so the signer asked again between two. And any liar could have put off every request.
- **An answer is over** after a silence half as long as it has taken. Only the asked peer can prolong its turn, and to 500 ms at most.

Fetches of single blocks were not changed. They came to 98 MB in the last run, and can race an answer or the author's own copy. **Wrong guess:** that the repeats kept signers `recovering`. Tries that met that were 105,000 requests before, and 104,000 after.

## Not done
| option | why not |
|---|---|
| A recovering signer holds batches, or queues grow in an outage | Clients would fail over later, and the queue's bound is deliberate. |
| The checker retries at another signer at once, as the clients do | That changes its workload. |
| A larger share of a busy process for serving copies | It would shorten `recovering` at the cost of the payments that are already short of CPU. Not tried. |
