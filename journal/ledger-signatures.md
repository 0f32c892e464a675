# Checking signatures in the ledger

## The problem
The ledger checks five signatures for every input, and CHECKMULTISIG doesn't say whose they are. With libsecp256k1 that took 391 µs an input, so a core could take about 2,500 transactions a second. The goal was 12,000, or 83 µs for everything.

All figures are from a shared 32-core AMD EPYC virtual machine under changing load. Single runs differed by up to twice, so the choices below rest on runs made side by side, or on shares of a profile.

## What was tried
| step | result | kept |
|---|---|---|
| Tables of each key's multiples, with affine additions that share inversions, on gnark-crypto's field (commit 8107121) | 84 to 111 µs an input | the method |
| Our own multiplication for this one prime (`field.go`) | 17 ns against gnark-crypto's 34, side by side | yes |
| The same in amd64 assembly (MULX, ADX) | 13.6 ns against 17 | no: a fifth less is not worth code for each processor |
| Huge pages under the tables | best of seven: 45.6 µs with, 46.9 without | no |
| Prefetch instructions | 22 ns a load against 25 | no |
| Collect a batch's table addresses first, and load them in one bare loop (commit e87f286) | loading fell from 38% of a verification to 18% | yes |

The assembly, huge-page and prefetch trials were a few lines each and were not kept in any commit.

**A wrong guess.** The first look-up loop did no field arithmetic, and we took that to mean that its cache misses would overlap. They did not, and wide tables were then barely faster than narrow ones (45 µs against 51). We blamed the TLB, which huge pages refuted. The digit extraction between the loads was enough to keep them apart.

## Where it stands
`BenchmarkVerify`, median of five, in µs an input:

| tables | inputs in a call | signers | time |
|---|---|---|---|
| none | 64 | the same in a call | 391 |
| 7 bits, 1 MB a wallet | 64 | the same | 47 |
| 12 bits, 20 MB a wallet | 64 | the same | 37 |
| 12 bits | 16 | the same | 39 |
| 12 bits | 1 | as in the last call | 52 |
| 12 bits | 64 | random for each input | 56 |

- **Small calls stay quick** because the points of one signature are added as a tree. One input needs about six inversions, the same as a hundred.
- **Who signed** is learned from the first input of a call. A wrong guess repeats only the key's half of the sum.
- **Two table sizes** let 200 treasuries fit in 384 MiB. A wallet earns the small ones after 32 inputs and the large ones after 10,000.

The whole node reaches 7,200 to 9,400 transactions a CPU-second in `BenchmarkSpend`, clients included. That misses the goal, on a machine where a plain signature also took 49 µs rather than the 27 known for an idle one. It has not been measured on an idle machine. In its profile a verification takes about 60 µs rather than 37, presumably because the store competes for the cache; reading the coin takes about 15, and the block about 15.

## At 100,000 a second
With coins in memory, verification was 62% of the node and Go's scheduler 12%. A call of 64 inputs was split eight ways, and each part woke a core, guessed the signers afresh and paid for its own inversions. `BenchmarkWait/100000` on eight cores, clients included, single runs:

| least inputs for a core | in a batch | bits: generator, keys | transactions a CPU-second | p50 of a call, ms |
|---|---|---|---|---|
| 8 | 16 | 14, 12 | 23,400 | 1.0 |
| **32** | **16** | **14, 12** | 29,800 | 1.2 |
| 32 | 32 | 14, 12 | 28,900 | 1.3 |
| 32 | 32 | 16, 14 | 31,600 | 1.2 |
| 32 | 32 | 16, 16 | 31,500 | 1.2 |
| 64 | 64 | 16, 13 | 33,300 | 1.7 |

Wider tables save a fifth of the additions and gain 6%, for 3.5 to 12 times the memory and time to build. Eight-lane multiplication with AVX-512 IFMA is the one large gain left. It was not tried: it is code for one kind of processor, and ledgers would be only a few percent of a fleet's machines. It came later, with `vector-signing.md`.

## Why this is safe enough
It is hand-made cryptography, so it is fenced in. Only the simulated ledger uses it. It can only accept: a signature that it can't prove, including every case that the affine formula leaves out, goes to libsecp256k1. Tests compare it with that library on valid and spoiled witnesses, on crafted signatures whose two halves are equal or cancel, and compare the field with gnark-crypto's on limbs drawn from the extremes.

The price is that a bad signature costs the full library check.
