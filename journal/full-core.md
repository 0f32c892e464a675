# A full core

**Problem.** On separate one-core machines, default signing carried 1.1 times what release 0.2.0 does, and 1.2 with two dead. The aim was 1.3. The notes said that the rest was inside libsecp256k1 and the plan. **Most of what could still go was neither: it was rounds, entries of the ledger, packets and page tables.**

The machines were Zen 5 guests whose hosts were busy with other tests. One program's rate moved between 9,400 and 13,000 a second within three minutes. So small effects were measured in one of two ways:

- **Switching.** One overloaded run, whose setting changes by the clock every 4 s, and a second run with the settings in the other order. The second matters: the later setting won all of my first four runs, and I suspected the hosts of a rhythm.
- **Side by side.** Both programs on one core at once, compared by CPU time.

## Roofline
Commit 8373863, all up, 30 million coins, 14,900 a second, by `perf` over the whole machine:

| | % of the machine | can it go? |
|---|---|---|
| libsecp256k1 | 39 | No, but for one inversion. |
| nonces and signature hashes | 4 | No. |
| the plan, checkpoints, the follower and decoding | 20 | It waits for memory. |
| the network: tunnel, interrupts, sockets and TLS | 16 | About 1,600 packets a second, and 750 bytes a request. |
| writing the state and the log, and the disk's workers | 10 | Half is the first touch of new pages. |
| all else | 9 | |
| idle | 2 | |

A signature took 27 to 38 µs on these machines, against 17 on an idle one. With everything else free a group would carry 2.3 times as much, so twice 0.2.0 by default needs four fifths of that gone. Two suspicions were wrong. No signature is wasted: 4.61 million were made for about 0.9 million requests. And with all up the signing does move: the slowest machine made 455,000 and the quickest 848,000, and they were 87 to 100% busy.

## Each change
| change | measured by | without | with |
|---|---|---|---|
| **Rounds for the slowest signer** (8e57f35) | switching, two dead: confirmed a second | 13,380; 12,060 | 13,890; 13,160 |
| **The ledger's blocks spaced out** (46667d9) | the same | 11,080; 10,760 | 11,810; 11,640 |
| **Laggards don't collect** (9743b83) | the same | 12,650; 7,850 | 13,580; 7,920 |
| **Huge pages** (d1a0d1f) | one quiet machine, overloaded, in turn: confirmed a second | 24,283; 27,766; 27,994 | 26,905; 30,025; 30,541 |
| | the same at 2,000 a second: p99, ms | 33.5, 34.7, 32.7 | 33.5, 32.7, 32.3 |
| | `BenchmarkRequest`, side by side: µs | 8.0, 7.7 | 7.4, 7.2 |
| | the ledger's `BenchmarkSpend`, side by side, once: a CPU-second | 26,800 | 30,300 |
| **One write for a call** (3790c44) | 11,000 a second: packets a second at the signer that streams | 2,220; 2,270 | 1,610; 1,440 |
| | at the others, about | 1,620 | 1,420 |
| **The verifier's scalars** (48014cb) | `BenchmarkVerify`, side by side, once: µs of wall time | 22.2 | 18.4 |

The first run of the first row had rounds of up to 60 ms, and its better half met the offered 14,000. The fewer packets' gain in rate was not measured alone, and some of it is there because those runs had 37 rounds a second against 43.

**Rounds.** The pace already grew with a signer's own backlog. But a round begins when three signers have made their blocks, and with two dead the three quickest have no backlog. So they ran the slowest at their own pace. Claims of backlog are in the order anyway, and the pace now follows the fifth lowest. It takes three liars to move that while all are up. An earlier study (`pace-and-tail.md`) had found nothing in longer rounds, because it judged them by the wait below the limit, and not by the rate at it. Rounds of 100 ms gave 2.7% more than 60 in one run. The limit is 50, at which the bound on unsubmitted requests is still a second's work. A queue held "eight rounds' worth" beside its half second, and a simulated test caught that growing; it is now bounded in time. I first let the rate alone reach 50 ms too. That bound would then have held a fast machine to 40,000 a second (computed), so only a backlog takes rounds past 30 (7b1e62d).

**Blocks.** At 11,000 a second a round held four to six entries. Each is a frame of the feed, a turn of the loop, seven reports, a link with its tree, and a receipt in the stream. The wait counts the added delay, which is 4 ms on average at 10,000 a second and none below 2,500. I expected 1 or 2%, from the packets. I can't account for all of the 7%. It is a gain of the simulated ledger, and a real chain's blocks are far rarer anyway.

**Collecting.** Where five must all sign, assembling and submitting is the only work that can move, and is about 5% of a machine. The second pair of runs shows no gain: one machine was then so starved that the rate fell by a third. The test is against the median, and not the least, so that claiming to be idle still doesn't win the post. Signers must agree on crews, so it waits for version 3 of the plan.

**Huge pages.** Three earlier trials found nothing in them, so I nearly didn't try. The risk is a stall while the kernel finds 2 MiB: the benchmark's longest epoch was 124 and 136 ms against 47 and 58, on a core that it shared, while its p99 fell. Peak memory rose by up to 50 MiB on separate machines, and by less on the quiet one. Twelve later pairs in turn, at 2,000 a second on two sets of separate machines, had a mean p99 of 95 ms with them and 91 without, and nine of the pairs were better without. So they may cost 4% of the tail, for 8 to 11% of the rate. Go maps each step of its heap afresh, which drops any earlier advice, so the advice is given in the linker's wrapper around `mmap`.

They also undo the runtime's release of memory. After a burst of 100,000 and then 20 requests a second, signers fell to about 200 MiB either way. With huge pages, the kernel's `khugepaged` then took three of the seven back up, to 295, 381 and 298 MiB within five minutes, the last still rising; it visits one process at a time. Without them all stayed below 220. The heap's limit held: under `GOMEMLIMIT=300MiB` and overload, signers peaked at 322 MiB against 319. With 100 nearly idle groups they had 493 to 616 MiB against 432 to 543, in the last sample of a short run. Each figure is from one run on a busy machine. They were kept, since a host must have room for the peak anyway. No machine here was short of free pages, so the waits for compaction on one whose memory is all cache are unmeasured.

**Writes.** A call of 14 KB took five or six packets each way. crypto/tls begins a connection with small records, and a client keeps about thirty connections to a signer, so most were young. The kernel's `TCP_CORK` would have been shorter than our own, but is Linux's alone, and saves nothing where packets are 1,500 bytes.

**The ledger node** took 46 to 52 µs a transaction in the process and 20 to 23 outside it, at 11,000 to 13,000 a second. With all of this page it took 36 and 13, at 15,500. Those runs were not in turn. In turn, on one quiet machine without AVX-512, its process took 72, 71 and 68 µs before and 62, 59 and 59 after.

## What lost
- **One inversion for a batch, by default** (`experiments/variants/one-inversion.patch`). The library's two inversions are 15% of a signature, and the scalar's can be shared as on the vector path. Four runs in turn took 16.3 to 18.9 µs against 16.7 to 18.8, with medians of 16.9 and 18.3. That is about 3% of a machine, and every operator's signatures would be put together by our code, unverified.
- **Compiler flags**, again: fourteen sets, among them `-O3`, AVX2, BMI2, scheduling and both other sizes of table. None beat the best run of `-O2` by more than 1%.
- **A cheaper stream of confirmations.** It is 5% of its signer's process, and no function in it takes over 0.4%.
- **Dropping written pages from the cache**, so that the kernel reuses them, was not tried, for the reason in `background.md`. A machine's first touch of a page costs its host a fault, which is 4% in the first minute and under 1% in the seventh.

## Together
Separate machines, 30 million coins, 18 s of overload, each release with its own ledger and client, in turn. Every audit passed. The new program is commit a1304b4 with the first row above, so it has that hour's other speed work too.

| confirmed a second | offered | 0.2.0 | default | times | vector, at 29,000 or 32,000 | times |
|---|---|---|---|---|---|---|
| two dead | 16,000 | 8,447; 9,181; 8,218 | 11,565; 11,576; 10,656 | 1.37, 1.26, 1.30 | 18,053; 19,764 | 2.14, 2.15 |
| all up | 21,000 | 12,640; 12,891; 13,295 | 15,974; 16,356; 16,864 | 1.26, 1.27, 1.27 | 24,645; 25,381 | 1.95, 1.97 |

So the default is at about its aim of 1.3, and vector signing just under 2 with all up. With two dead it gained nothing that shows, and misses 2.5. On one quiet machine, commit 8373863 confirmed 25,536, 29,410 and 30,311 a second, and 7b1e62d 30,111, 31,797 and 31,722.

Three minutes at 15,500 a second by default were all paid, but with a p99 of 2.2 s, so that is not held. No ten-minute run was made.

## What limits it now
One signer in the third minute of that run, in % of its machine: libsecp256k1 37, and nonces and signature hashes 4; the plan 8, of which the index of ids is under 2; checkpoints 3, and writing them 3; reading blocks 4; making them, with the log, 3; the tunnel 8 and the kernel's workers 4; idle 8. The two slowest machines were 99% busy, and the quickest 87%.

- **By default, the signature.** It is half of the process, and more with two dead.
- **With two dead, the slowest machine.** In three switching runs one of the five was 100% busy and the others 71 to 90%. It has nothing left to give away but the stream of confirmations, which costs about 7 µs a request with its packets. The client keeps that where it began, and could move it to the signer with the least backlog.
- **With vector signing and all up, something waits.** The machines were only 75 to 91% busy at overload. I suspect the limit of 20,000 unsubmitted requests, since those runs were before 7b1e62d, but did not find out.
