# One call for each withdrawal

**Aim.** 15,000 calls a second with a p99 under 250 ms, and no fall beyond that. **The rate is missed.** Seven one-core signers carried about 10,000, on a machine whose other cores were very busy.

`bench --unbatched` couldn't measure it: its load took 2.5 cores, and its handshakes 8% of each signer. `scripts/cases/calls` signs its calls and opens its connections first. Each call waits for `confirmed`, and gets a receipt.

| offered | connections | confirmed a second |
|---|---|---|
| 7,000 | 3,000 | 6,901, with a p99 of 259 ms |
| 11,000 | 5,000 | 9,072 |
| 15,000 | 5,000 | 10,176; 10,412 |
| 25,000 | 15,000 | 9,172 |

Runs lasted 5 to 8 s, and the ledger paid exactly what was asked in each.

## Where a core goes

A call costs each signer about 80 µs, and 15,000 a second allow 66.

| part | % |
|---|---|
| signing the transaction | 27 to 29 |
| checking the call's Ed25519 signature, which every signer must | 20 |
| HTTP and TLS, for a seventh of the calls | 19 to 24 |
| the loop | 18 to 21 |

## What was tried

| change | gain by itself | |
|---|---|---|
| A block's signatures share one inversion | 17.2 µs each became 13.8 | kept |
| One random linear combination for a key's signatures, on the library's multiplication | 9.8 µs for the curve's part alone, before hashing | not built: about 5% of a core, for a new rule of acceptance that all signers must share |
| [Short signing steps](beside-a-flood.md) and a pace of 10 ms, while blocks carry 16 batches or more | at 11,000 offered: 9,840 a second against 9,072, and a median of 550 ms against 1,331; at 15,000: none; at 7,000: a p99 of 288 ms against 259 | kept, on single runs |

What is left is flat. The aim needs cheaper signing, or signatures checked in vector lanes.
