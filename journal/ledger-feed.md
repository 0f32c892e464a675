# What the ledger costs a signer, and a request

## The problem
At 2,000 withdrawals a second each signer got 355 frames a second from the feed, and answered each with a TCP acknowledgement. On one-core virtual machines a packet costs about 100 µs. A confirmation also waited after its delay for the next block, its fsync, and whatever the store was doing.

All figures are from one 32-core AMD EPYC virtual machine that other jobs shared. "Before" is commit dadfe97, and "after" is that with 3368b96 alone; `BenchmarkWait` ran on 716f696.

## Blocks are written during the delay
A transaction's time to confirm is known when it is accepted. So the node writes and syncs its block 150 to 200 ms ahead, and a timer shows it. The delay still runs from acceptance, and nothing shows before both it and the fsync are over. There are 20 fsyncs a second where there were up to 500, and a disk stall under 150 ms delays nothing.

| `BenchmarkWait`, four cores: submission to confirmation, less the delay | before | after |
|---|---|---|
| 2,000/s: p50; p99, ms | 2.6, 2.9; 4.1, 3.9 | 1.6, 1.5; 2.3, 2.5 |
| 20,000/s | 4.5, 3.8; 8.8, 7.4 | 2.5; 4.2 |

What is left at 2,000/s is about 1 ms for the call, mostly signatures, and half a millisecond because Go's timers count in milliseconds.

The catch is that a written block can leak early in four ways: a restart, a listing of coins, a payment to another treasury, and a spend of a deposit. Each has a guard, and `TestNothingOfAWrittenBlockShowsBeforeItsTime` tries them all.

Two ways to a better figure were refused, since a real chain offers neither: counting the delay from when a call arrives, and sending entries early for the signer to hold.

## News rides with confirmations
The node knows when its next block is, so a sighting waits only if that is within 10 ms. A fixed hold would also delay the sightings that have nothing to ride with, which is all of them in a quiet treasury. The earlier trial of coalescing by a timer cost 6 ms at p50.

A spend of an unconfirmed coin is shown at once. That is how the node can tell that a treasury is short of coins, without knowing its plan.

| for each signer | before | after |
|---|---|---|
| frames a second at 2,000/s | 355, 356, 340, 340 | 280, 269, 271 |
| frames a second at 100/s | 164 | 112 |
| a request's p50 at 2,000/s, in pairs, ms | 21.5, 25.9, 24.1 | 20.7, 24.1, 23.1 |
| its p99 | 27.5, 51.9, 40.7 | 29.1, 53.5, 42.3 |
| one opening coin, 500/s: p50; p99 | 20.3, 20.9; 29.9, 35.9 | 19.7, 19.7; 35.1, 28.3 |
| 18,000/s: p50; p99 | 136; 224 | 128; 166 |

A signer's CPU did not change measurably on loopback. The p99 at 2,000/s was 1.6 ms worse in all three pairs, so we suspected that late sightings set off signing timeouts, and ran commit 8909406 with and without the ride:

| six runs each, in turn | sightings at once | riding |
|---|---|---|
| frames a second, in the first three | 462, 438, 454 | 282, 282, 266 |
| p50, ms | 18.7, 19.7, 18.9, 18.9, 26.3, 24.1 | 19.3, 19.1, 19.9, 19.1, 20.3, 21.7 |
| p99, ms | 30.7, 35.9, 31.9, 31.1, 3,021, 54.3 | 37.5, 32.3, 33.1, 32.3, 35.9, 50.3 |
| runs with a signing timeout in the first 8 s | 2 | 0 |

So it is not timeouts. A difference of a millisecond or two is within this machine's noise, and is not ruled out. The run with 3,021 ms had a pause of a second, whose cause was not found; the disk was shared.

**A wrong guess.** We expected half the frames, since half the news is sightings. But the block interval had already merged many, and what is left is the floor: collectors make about 280 calls a second, and each call's transactions fall due at their own instant. Fewer frames now take fewer calls, or a longer `--block-interval` and so a longer wait.

## Not kept
| idea | result |
|---|---|
| A framed connection for submissions | Not built. By `perf`, all of submitting is 0.9% of a signer's CPU at 2,000/s, the write itself included, and following is 1.5%. Each signer makes only 40 calls a second. |
| Fewer acknowledgements, by `TCP_QUICKACK` (`experiments/variants/few-acks.patch`) | 283 → 184 and 279 → 187 a second at 2,000/s, and 115 → 75 at 100/s. That is 1% of a core at 100 µs a packet, for code that only Linux has, and a risk of filling a small congestion window that loopback can't show. |
| Let deposits wait up to a second for a spend | Not tried. It would save rounds in quiet groups, but a request that waits for a deposit would wait that much longer. |
