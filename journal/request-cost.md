# What a request costs

**Problem.** A one-core signer stopped at 22,000 requests a second. ECDSA takes 16 µs on an idle core, and five of seven sign, so signing alone would allow over 80,000.

[The other half](other-half.md) takes this up again, once signing had become cheap.

All figures are from one 32-core machine, with `quorate bench --signer-cores 1 --coins 300000`, overloaded for about 10 s, and `perf` on one signer. Other work shared the machine's caches, memory and disk. It moved like runs by a third, so the tables give single runs that were made one after another, and the idle share says more than the rate.

## The profile was flat

| µs a request | before | after |
|---|---|---|
| ECDSA and its hash | 13.6 | 13.1 |
| Pebble, the logs and checkpoints (`storage-tuning.md`) | 8.3 | 2.5 |
| plan | 3.1 | 3.4 |
| decoding blocks | 1.5 | 1.2 |
| receipts' trees | 1.1 | 0.9 |
| API | 1.0 | 0.7 |
| cosigner and follower | 1.2 | 1.3 |
| all else | 3.8 | 1.9 |
| **total** | **33.6** | **25.0** |
| of which fresh pages from the kernel | 6.2 | 0.5 |

I expected JSON to matter, and had a binary form of the API in mind. Parsing a request takes 0.55 µs, half of it the address, and its two answers less. So there is no new format.

What was worth removing:

- **Decoded blocks stayed for 320 rounds.** The live heap grew by 1.2 KB for each request, and the collector's headroom made that 6 KB of fresh pages. An ordered block now keeps only its bytes (0e9b428).
- **Each deposit was decoded seven times**, once for each signer's report, into 48 bytes. Reports now keep them packed (d300214). One that is not in its shortest form is packed again, so it gets the digest that it always did.
- **The map from txid to template** cost the loop 0.8 µs in cache misses. The ledger shows templates in runs, so a search tries the next one first, and the index behind that is never deleted from (b94e7a3). It takes about a third of that; the table is from before.

## The core was not full

With less work, the rate stayed at 29,000 and the signers idled. Each of these hid the next. "Pace" is a trial in which rounds shorten as the feed's backlog grows.

| step, 50,000/s offered | confirmed a second | idle |
|---|---|---|
| signers take turns by fewest open calls | 28,400 | 33% |
| a lone requester is not slowed for the events that three rounds always hold | 35,000 | 16% |
| the same with "pace" | 37,400 | 5% |
| without "pace": the client frees its window, and the stock and claims follow the measured speed | 36,900 | 10% |
| 16,000 ledger events a round, and 20,000 unsubmitted requests; on a busier machine, where 0.1.0 gave 21,000 | 29,200 | 1% |

- **The limits for fairness were the limit.** A round let in an eighth of the spare room, scaled down by the feed's backlog. With 30 ms rounds that was 29,000 a second.
- **A round carried 4,096 ledger events**, and a request brings 3.2. That allows 42,000 a second.
- **One repeated id held a batch's whole room** in the client's window, through two more signers' answers. With 1% repeats that is every batch, so most of the window held finished work.
- **A claim was one job's age times the queue.** One hiccup made it a second, and the signer was left out of every crew until it ran dry.
- **A wrong guess:** five times the stock of signing jobs changed nothing by itself (28,900 against 28,400). In the simulation, where signing is slow, four times also failed the quiet requester. So the stock is a round's time of work, not a count.

In the last row the signers made 254,000 to 395,000 signatures each, as their cores allowed, and no slice timed out, so none was signed by more than five.

Where every signer has a deep queue, ranking them strictly by backlog leaves one lane ahead here and another there, and transactions wait for the slowest of five. The dice now span half the least backlog. Two simulated floods got 2,492 to 2,603 of 2,800 a second without that (three seeds), and 2,497 to 2,751 with it (five).

## Beside 0.1.0

Alternating overloaded runs, in confirmations a second. The machine was busy each time; around the last three rows a signature took 23 to 37 µs, as on a small virtual machine.

| commit | 0.1.0 | new | ratio |
|---|---|---|---|
| a84bb75, before its rebase | 21,000 | 29,200 | 1.39 |
| 869a79a | 16,300 | 21,300 | 1.31 |
| 0e8b497 | 16,800 | 24,000 | 1.43 |
| 0e8b497 | 16,700 | 22,800 | 1.37 |

The new signers were 99% busy, and half of that was ECDSA. Deposits come at the offered rate, which was 28,000 to 30,000 for 0.1.0 and 46,000 to 50,000 for the new code, so overload flatters neither. What is left is spread thin: the plan 11%, decoding 7%, storage 11%, and nothing else over 4%. The largest single waste is that every signer still checks seven copies of each deposit's encoding, 1 to 2%.

At 15,000 a second in the second row's sitting, with two killed, frozen and slow in turn, each stretch's p99 was 282 to 570 ms.

## libsecp256k1

| µs a signature, best of 40 batches | |
|---|---|
| 0.6.0, as go-ethereum ships it | 15.8 |
| `-O3`; the 86 KiB table; x86-64-v3 or v4; its assembly; more inlining | 15.1 to 16.7 |
| another sitting: 0.6.0 | 14.9, 15.6, 15.4 |
| 0.8.0 | 14.5, 14.5, 14.7 |
| 0.8.0, with OpenSSL's SHA-256 in its hook | 12.4, 12.6, 13.1 |

The signatures were the same. The hook would save 2 µs a request, about 8%, because the nonce takes 22 blocks of SHA-256. I found no Go module that has it: go-ethereum 1.17.12 still ships 0.6.0. The figures come from the copy in Rust's `secp256k1-sys` 0.14.1. Take it when a well-kept module does.

## Several cores

The loop does about 7 µs of a request's work: half is the plan, a fifth checkpoints, an eighth receipts, and a tenth was the cosigner. Nothing in the plan takes over 0.3 µs by itself.

To find the loop's limit on too few cores, I took ECDSA out of the signers and the ledger, and offered 110,000 a second to seven unpinned signers on 14 cores, which were 80 to 87% busy. They confirmed 71,400 and 72,900, with rounds of 35 to 45 ms. Keeping the cosigner's entries in pages, not in a map, took its part from 0.75 to 0.30 µs, and with a wider window the next run gave 76,300. Epochs then also reached the plan's budget of 4,096. So 100,000 needs cores at least as quick as these when they are idle.

Hashing the trees and the txids on other cores could take at most a sixth from the loop. The signing threads hold those cores, and the replica would no longer be one goroutine, so it was not built.
