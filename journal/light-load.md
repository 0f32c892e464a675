# A signer's CPU at 2,000 requests a second

**Problem.** On separate one-core machines a signer took 0.41 cores at this load, as 0.2.0 does, and the aim was 0.7 times that with no longer wait. **That was missed: it now takes about 0.9 times.** A request costs 25 µs at full load and 200 here. All figures are from seven such machines with 3 million coins, on busy hosts. One of them used 0.17 cores for work that took another 0.44, so CPU is the mean of the seven.

## What a second holds
At commit 8373863, from a trace of the runtime, an allocation profile and the kernel's counters:

| | a second | the least that it needs |
|---|---|---|
| rounds, each with one sync and three writes to files | 126 | set by the pace |
| turns of the loop | 900 under the trace, 1,400 without | one for each message that arrives alone |
| messages from peers: blocks with their forecasts, and shares | 830, and as many written | the same |
| reads of those sockets | 1,660 | 830; every second one finds nothing |
| frames of the feed; API calls; submissions | 130; 55; 21 | the same |
| packets at the tunnel, in and out | 800 and 1,350 | |
| switches of thread | 3,700 | one for each waking |
| allocation | 19 MB in 98,000 objects; two fifths of the bytes are the forecast's | |
| page faults | 1,750 in the first 15 s, 510 over 130 s | none once the heap has grown |

Forecasts already share their block's packet. I found no two other messages that could share one without waiting.

## Measuring
**Every saving became more rounds.** With settings that switch by the clock, even leaving out all Ed25519 checks saved only 6%, because rounds rose from 122 to 135 a second. So each change is measured at a fixed pace of 9 ms. Turns of 1.5 s in a fixed order favoured some places in the list by 3%. Turns of 0.4 s in a shuffled order, for 108 s, agree to 1 or 2% (`experiments/variants/light-load.patch`).

| change, by itself | CPU | kept |
|---|---|---|
| six sign a light epoch, in place of seven | −4.7% | yes |
| five sign it | −7.4% | no: the collector waits for the slowest of them, 4.2 ms against 3.2 at p50 and 75 against 19 at p99 |
| sockets leave the runtime's monitor asleep | −3.4%; −1.8% in a later run | yes |
| a right forecast is redone, not planned again | −2.3%, beside a trial that no longer allocates | yes |
| no empty turns | 0, with 950 turns for 1,400 | yes: four lines |
| the loop lets the other readers run before a turn | −0.8% | no |
| a slow sync keeps its P | −0.9% | no: many groups need it given away |
| the signing worker doesn't poll before a job | −1.4% | no: the last three together gained nothing |
| no forecasts | −2%, and 10 ms more wait | no |
| *no Ed25519 checks, as a bound* | −5% | |

The last two rows are from turns of 1.5 s. These were measured in other ways:

| | result |
|---|---|
| Ed25519 tables with affine entries | 24 to 18.5 µs a check on a busy machine, of which the inversion is 1.8. In place, 4.8% of the machine fell to 3.3%. The entries were kept, and the inversion was not. |
| The loop sleeps 1 ms after a turn that sent nothing, so that messages gather | 814 turns for 1,424, and about −5% at equal rounds, but 2 to 6 ms more wait. It only lengthens the rounds, which the pace does better. |
| Huge pages for the heap and for the program's code, in four runs with alternate signers | Nothing that showed on any of the seven. I had expected 5 to 10% from fewer walks of page tables. Both sides had touched their heap beforehand. |
| Collecting garbage at twice the live heap | Half the page faults, and the same CPU. |

## Redoing a forecast
A trial noted each change as a closure that undid it. It now notes a swap of a place with a copy, in memory that it keeps. The same swaps, run forwards, apply the epoch. That is right only if nothing has touched those places meanwhile, so a note made outside a trial rules the redo out, as does a flush. 97% of forecasts are redone, and nearly all the rest met a flush or a merge of ids. The plan fell from 7.6% of the machine to 5.2%.

I had expected the second planning to go for nothing. But the trial must now log events too, and the redo costs a fifth of a planning, since it finds the same memory cold again. The index of txids is the one thing that reads change in place without a note, so it is carried over by hand.

Leaving the trial applied until the epoch is decided would cost nothing. But the follower and clients read the treasury in between, and must not see an epoch that may never be.

## Ed25519
The formula for an addition is ours, and its arithmetic is still the library's. It is complete, so no point is a special case, and a test compares it with the library on equal, opposite and small-order points. Commit 5addb26 also has an inversion of our own, whose guess the library multiplied back. No fault was found in it, but 1.8 µs a check is about 0.3% of a machine, and that does not pay for a hundred lines of signed arithmetic on limbs, with a loop that only their correctness ends. Eight lanes of AVX-512 might leave a third of the cost. I left that out, because a wrong answer there would accept a forged block, and nothing checks it afterwards.

## A second design: longer rounds
Since savings turn into rounds, I held the rounds back. One run of 80 s with all the kept changes, switching as above. The wait is a signer's own.

| pace | rounds a second | cores | wait: p50, ms | of which the order: p50 / p99 |
|---|---|---|---|---|
| as it is | 138 | 0.364 | 52 | 19.5 / 55 |
| 8 ms | 111 | 0.343 | 54 | 21.7 / 43 |
| 9 ms | 101 | 0.332 | 56 | 23.4 / 49 |
| 10 ms | 94 | 0.327 | 56 | 25.3 / 43 |

Raising the 7 ms bound alone did nothing, because 1.5 times the wait for a quorum is less than that. `experiments/variants/busy-pace.patch` gives 9 ms only to a busy group with slow peers. Runs of 20 s in turn, at commit 8e57f35, as the client sees them:

| | cores | times 0.2.0 | p50, ms | p99, ms |
|---|---|---|---|---|
| 0.2.0 | 0.397, 0.397, 0.389 | | 53, 48, 56 | 98, 91, 107 |
| **as it is** | 0.370, 0.362, 0.359 | 0.92 | 51, 50, 55 | 94, 93, 102 |
| with the patch | 0.334, 0.338, 0.330 | 0.85 | 56, 56, 57 | 99, 99, 110 |

The patch costs 4 ms and misses the aim as well, so it is not in the product. A later pair, at commit daa883a, had 0.359 cores against 0.408, and a wait of 49 / 92 against 55 / 106. With two frozen, six signing cost nothing that showed: the p99 from the freeze on was 144 and 125 ms, against 230 and 109.

## What limits it now
A round still costs about 0.85 ms, so with none at all a signer would take 0.25 cores, or 0.63 times 0.2.0. The aim would leave room for about 35 rounds a second. By `perf` on four signers at commit daa883a, in % of the machine, of which the process has 42:

| | | | |
|---|---|---|---|
| ECDSA, with its nonces and hashes | 6.8 | HTTP: the API and the feed | 3.3 |
| the plan, its trees and its flush | 6.1 | the log's write and sync | 3.1 |
| Ed25519 checks, and making a block | 4.4 | the rest of the loop's turns | about 5 |
| the links' reads and writes | 3.9 | Go's scheduler and monitor | 1.9 |
| the order, and storing blocks | 2.2 | decoding | 1.7 |

Outside the process the tunnel takes 12.8, and the kernel's workers 6.7. No part is a sixth of the process, and each runs at a half to a third of its speed on an idle core: a check of a block took 41 µs here against 13. I take that for shared cores and cold caches, and have not proved it. What is left is fewer rounds for each request, which would allow longer ones at the same wait, and [vector signing](vector-signing.md) for the largest row. Neither was measured here.
