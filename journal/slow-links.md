# Promise 5 on slow links

**Problem.** With `--seed 4 --rate 6000 --link-mbits 50 --fault-length 1s --flips 0`, the outside check once noted 10.9 s from the fifth signer's return until a new request finished. One waste was found and removed. **The check still fails in some runs.**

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

## Not done
| option | why not |
|---|---|
| Ask for no blocks while an answer is still arriving | A signer that rejoins a working group asks every peer for the same 2 to 3 MB: 9 to 14 MB of repeats. But a liar could trickle its answer, so this needs a design of its own. It is the next thing to try, since it may shorten `recovering`. |
| A recovering signer holds batches, or queues grow in an outage | Clients would fail over later, and the queue's bound is deliberate. |
| The checker retries at another signer at once, as the clients do | That changes its workload. |
