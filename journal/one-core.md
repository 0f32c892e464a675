# Spending one core: rounds, threads and compactions

Unless a row says otherwise, figures are p99 in ms from single runs of 10 to 15 s, on seven one-core virtual machines with a ledger and a load machine. Those machines differ by a factor of two, and their hosts throttle them near full load, so differences under about 15% mean little.

## The problem
On one quiet machine the first build already gave 45 to 54 at 2,000/s. On the virtual machines it gave 166, and could not carry 10,000/s. A trace of every block, fsync and decision at all seven signers showed why: each message costs the kernel and the tunnel so much that rounds alone took three quarters of a core.

## Round length
| least round at 2,000/s | one quiet machine (three runs) | cores a signer | virtual machines |
|---|---|---|---|
| 2 ms | 40, 39, 42 | 0.77 | 154 |
| 4 ms | 54, 46, 45 | 0.60 | 166 |
| 6 ms | not run | | 136 |

No one length suits both. So the pace is at least 3 ms, rises with the load, and rises to 7 ms where a round's quorum is slow to come. Later, on a busy machine, three runs each: that pace gave 53, 51 and 60 with 0.68 cores; a floor of 10 ms gave 73, 70 and 94 with 0.44. Long rounds also make fewer blocks, but a replay skips blocks, so they don't shorten it much; I did not measure that.

Without the linger: 69, 63 and 92 at one site, and 1,062, 973 and 986 with 40 ms on every link, against 416, 406 and 435 with it.

## What made the tail
I first blamed undecided slots, and built benching (`ordering.md`). The traces showed two other causes.

- **All seven compacted at once.** They write the same bytes, so their memtables filled in the same instant, and for half a second every round took 40 ms or more. Memtable sizes are now random, and on one core a compaction rests between writes. With the faster signature check below, runs went from between 128 and 307 to between 99 and 126.
- **My own probes.** Running curl and awk on a one-core machine during the load made spikes of 300 to 500 ms. Two rounds of experiments were partly measuring that.

The periodic fsyncs of state and history also left the signer's loop.

## Threads
Signing on a second, low-priority thread should keep the loop punctual. It does, with several cores. On one it lost:

| | one thread | two, signing niced |
|---|---|---|
| 2,000/s | 120 | 118 |
| 10,000/s | 461, with 66 to 83% of the core | 531, with 80 to 84% |
| one busy machine, 14,000/s, three runs | 659, 1,088, 506 | 1,024, 1,242, 819 |
| ten minutes, 30 million coins, other machines for each | 1,139 at 10,000/s | 15,974 at 9,000/s |

Commit 0858fa0 is the last with two threads on one core.

## Signatures
Ed25519 checks were 23% of a signer's CPU at 2,000/s. `curve25519-voi` with cached key tables took 45 µs against the standard library's 131, on a loaded machine; in place it fell only to 18%. The library was last changed in 2023, so it is confined to `internal/crypto/edsig` and tested against the standard one. Skipping the check for a block that comes over its author's own link doesn't work: a liar could then have an honest signer reference a block that nobody else can accept.

Compiler flags and larger tables for libsecp256k1 gained about 5%, and were left out, since a plain `go build` wouldn't get them. At full load ECDSA is 43 to 58% of the signer's CPU, and nothing else is above 15%. It takes 20 µs on an idle core and about 40 when the host is busy. That is the next bottleneck; the remedies that I know are hand-made cryptography, which treasury keys don't get.
