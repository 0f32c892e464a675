# The pace, and what makes the tail

**Problem.** At 2,000 a second on seven one-core virtual machines the p99 was 91 to 163 ms, and a signer took 0.42 cores. The aim was 0.7 times each. An earlier study had found no single cause, and proposed a combination: a pace set by a CPU budget, five signing, and the fast commit.

## The earlier study
On commit bf87e32, three runs in turn:

| | p50, ms | p99, ms | machine busy, % |
|---|---|---|---|
| as it was | 55, 53, 53 | 142, 150, 152 | 57 to 75 |
| rounds of 12 ms | 65, 63, 63 | 136, 136, 131 | 46 to 59 |
| a rotating member relays each round | 70, 66, 62 | 187, 195, 125 | 40 to 64 |
| three rounds back to back, every 25 ms | 69, 66, 56 | 171, 173, 150 | 59 to 72 |
| fast commit, and rounds of 10 ms | 53, 50, 49 | 149, 120, 87 | 51 to 66 |
| *another series:* as it was | 57, 56, 53 | 123, 117, 128 | 61 to 74 |
| no syncs (unsafe) | 52, 50, 45 | 107, 114, 104 | 65 to 74 |

## Measuring under drift
Runs in turn were not enough. One program gave a p50 of 55 and then 70 ms on the same machines, 100 s apart, which is more than any effect that I was looking for. So each signer now switched its setting by the wall clock, every 2.5 s, and timed its own batches through the stages (`experiments/variants/switching.patch`). Every variant then meets the same hosts. It can't show what takes longer than a few seconds to settle.

One run of 125 s, with the fast commit, which is [not in the product](vouched-history.md). The wait is a signer's own, from a batch's arrival until its confirmation is attested; a client sees about 11 ms more.

| | cores | rounds a second | epochs decided after one round; after four or more | wait: p50 / p99, ms |
|---|---|---|---|---|
| as it is | 0.396 | 134 | 24%; 12% | 41 / 87 |
| rounds of 4 ms | 0.408 | 137 | 11%; 18% | 47 / 95 |
| rounds of 11 ms | 0.354 | 84 | 81%; 2% | 46 / 92 |
| twice the linger | 0.376 | 102 | 63%; 3% | 47 / 93 |
| 0.4 times the linger | 0.415 | 144 | 1%; 34% | 53 / 95 |
| no pause while a slot waits for its anchor | 0.396 | 130 | 28%; 10% | 40 / 86 |
| no forecasts | 0.382 | 145 | 30%; 10% | 44 / 88 |
| five sign | 0.382 | 133 | 33%; 10% | 43 / 89 |

Nothing moves the p99. Waiting longer trades disputed slots for longer rounds at about par. On a second set of machines, of which one was starved by its host, under 10% of epochs took the fast commit at any setting, since it needs all seven on time.

I had expected rounds to be most of the CPU. From the first and third rows a round costs 0.84 ms, so they are 0.11 of the 0.40 cores. The other 0.28 is 140 µs a request, against 25 at full load: each small batch finds the caches cold. By `perf`, in % of the machine: ECDSA 7, the plan twice 6, Ed25519 4.5, the order 4, links 4, HTTP 2.6, the log 2.4; and outside the process the tunnel 11.5 and the disk's workers 5.

## A pace by CPU budget
A budget would lengthen rounds where a machine is nearly full. So I tried longer rounds just there: two dead, with vector signing, switching as above.

| p50 / p99, ms (cores) | as it is | 20 ms | 30 ms | 45 ms |
|---|---|---|---|---|
| 9,000/s | 190 / 477 (0.39) | 231 / 692 (0.36) | 208 / 573 (0.36) | 310 / 571 (0.34) |
| 15,000/s, other machines | 222 / 618 (0.45) | 200 / 495 (0.43) | 237 / 860 (0.43) | 298 / 723 (0.42) |

The slowest of the five already stretches the rounds to what it can carry, so a budget would only measure that again. It was not built.

## Notices among neighbours
The same runs showed 45 notices a second from each signer, all on one site. With two dead, a quorum waits for its slowest machine, which looks like distance. Each notice then costs that machine a sync of its state and four checks of signatures.

| two dead, switching for 80 s: p50 / p99, ms | notices | none |
|---|---|---|
| 9,000/s | 158 / 428 | 126 / 325 |
| 15,000/s, other machines | 218 / 374 | 181 / 687 |

The p50 falls by a sixth to a fifth; the p99 is a few stalls either way. Signers already claim their round trip to the ledger, and those that are all near it are near each other. So no notices are sent while a quorum lies within 20 ms of it (c5dbf77).

## What limits it now
The hosts. A machine stands still for 6 to 20 ms at a time once it is about 60% busy, and one of about 30 that I used did so for 200 ms. With all seven up a quorum hides most of that. With two dead nothing can: that machine's group had a p50 of 144 to 307 ms at 2,000/s. Only less CPU for each small batch, or fewer packets, will help.
