# Signing: the library in batches, and eight lanes

## The problem
ECDSA was 19.5 of the 41.5 µs that a full signer spent on a request. With two operators down each of the other five signs everything, and 57 of a fleet's 136 groups then passed 1 s.

A prototype (`experiments/variants/vector-prototype.patch`) signed in 2.2 µs with AVX-512 IFMA, and took a group with two dead from 8,200–9,600 a second to 12,000–13,100. But it derived nonces and computed s in its own code. A biased nonce gives valid signatures that no check catches, and one such bug in all seven signers exposes five keys. So the design gives up some speed for four rules:

1. Every signature is libsecp256k1's, byte for byte.
2. Our arithmetic computes only k·G, from a blinded k, in constant time.
3. Every batch is verified before it leaves, and a sample is signed again. A mismatch ends the vector path.
4. Small batches and other processors use the library.

[A later review](signing-review.md) changed the check's weights, and closed three gaps around nonces and signature hashes. This entry has the design as it was before.

## Figures
In µs for a signature, from its template on. They are from a Zen 5 virtual machine whose other cores were all busy, where means moved by half from run to run. So they are the first percentile of the batches (`µs/undisturbed` in `BenchmarkSign`), as the median of five runs, with the worst in brackets. That leaves out the sample and the new blinds, which add about 0.15 (computed). Means on that machine were 1.2 to 2 times as high, on every path.

| in batches of | 1 | 4 | 8 | 16 | 32 | 64 | 128 |
|---|---|---|---|---|---|---|---|
| three cgo calls each, as before | 22.8 (24.0) | | | | | | 23.2 (23.5) |
| default | 20.4 (21.3) | | | | | | 19.5 (27.0) |
| vector | as the default | 17.9 (21.6) | 9.8 (10.0) | 6.3 (7.8) | 4.6 (6.6) | 3.8 (5.0) | **3.3** (4.3) |

The aim was 3 at 128, and it is missed by a tenth, or a sixth with the sample.

The default path on an idle, older EPYC without IFMA, as means of three runs, in batches of 128:

| | µs | gain alone |
|---|---|---|
| three cgo calls each | 34.7–36.7 | |
| 32 signatures in a call, with the library's own nonces | 29.9–32.3 | 11% |
| with nonces from the SHA instructions | 24.8–26.2 | 20% |

### Each change to the vector path
At 128. The clock's speed drifted between these runs, so each is scaled by the old path's time in the same run, to the table above.

| stage | first version (5174309) | change | now | floor |
|---|---|---|---|---|
| signature hash | 1.0 | hashes in turn (7d6a4ee): 0.7; then 16 lanes of SHA-256 (7305944) | 0.26 | |
| nonce | 1.3 | hashes in turn (7d6a4ee) | 0.90 | 15 blocks at 32 ns: 0.5 |
| k·G, with blinding | 1.0 | | 0.95 | 37 additions of 580 multiplications at 0.155 ns, over 8 lanes: 0.42 |
| inversion and s | 0.3 | | 0.27 | |
| check | 1.6 | our portable field in place of gnark-crypto's, one co-Z formula, no conversions (35155af) | 0.87 | one verification by the library: 0.3 |

The lanes' multiplication takes 11.8 ns for eight, against 9.6 for its 62 IFMA instructions alone. A point addition takes 127 against 90. Fusing it into one kernel could gain 0.2 µs at most, and the formula would no longer be fifteen lines of Go with their bounds beside them. So it stays as small kernels, each looped over the batch.

## Decisions

**The scalars are libsecp256k1's.** We assumed that gnark-crypto's would do, as the ledger uses them. Its source says otherwise: each multiplication ends in two branches on the result. dcrd's scalars are constant-time but for their inversion, and have 32-bit limbs; we didn't time them. libsecp256k1 exports no scalar type, but `seckey_tweak_mul`, `seckey_tweak_add` and `seckey_negate` are that arithmetic, and its own `ctime_tests.c` runs them with both operands secret. Loops over them in C cost 0.35 µs a signature.

**The inversion is masked.** The library exports none. Fermat's through `tweak_mul` would take about 10 µs a batch (computed). Instead the batch's product of nonces begins with a fresh random factor. So the one value that is inverted, by gnark-crypto in variable time, is uniform whatever the nonces are, and the library does the rest.

**Blinding.** The comb starts from a·G and is given k + bias − a, for a secret a that the library multiplies and that changes every 256 signatures. Each point also starts with a random z. A random start has a second use: the addition's one exceptional case then has a chance of 2^-249 for any k, so the comb has no special cases. Anything that rare simply fails the check.

**A plain sum is not a check.** The prototype added up the batch's equations without weights. That passes whenever errors cancel, and the likeliest bug of vector code, two lanes swapped, cancels exactly. With the weights taken out of our check, `TestTheCheckCatchesFaults` let through 19 of 30 swaps, 16 of 30 pairs of opposite errors, and 7 of 30 batches with one error in every lane. With deterministic nonces each of those gives the key away, once the same hash is signed correctly.

| weights | additions a signature | errors that cancel |
|---|---|---|
| none | 1 | swaps, and equal errors |
| **±2^i, in an order drawn after signing** | 2 | only those in the ratio of their weights |
| 64 random bits | about 16 (computed) | none, but for a chance of 2^-64 |
| 41 random bits, added up in the lanes | about as dear as 1 (computed) | none, but the check would run on the code that it checks |

We took the second. One wrong signature is always caught. Someone who can place several exact faults in one batch gets a chance of the order of one in the batch's size, and one try, since the alarm lasts across restarts. Such an attacker can more easily fault the default path, which like libsecp256k1 itself verifies nothing.

**The check shares nothing with the lanes**: it has 64-bit limbs, another addition formula and no table, and reads only the public key, the hashes and the output. The verdict is the library's, so a bug in the adding gives a false alarm and not a pass. Checking with the private key would halve its fixed cost (computed), but would trust the very copy of the key that signed.

**What verification can't see.** A wrong nonce, used throughout, gives a valid signature. The default path now derives nonces in our code at all seven signers, so it has the sample too, and a signer's first batch is always sampled. A batch is also signed from copies of the key and the hashes, which are compared with the originals afterwards: otherwise a bit that flipped between derivation and use would pair one nonce with two hashes. A bit that flips in a finished nonce before its first use is caught only by the sample. The library has the same gap, but its nonce waits for microseconds, and ours for up to half a millisecond.

**Hashing in turn.** We expected `crypto/sha256` to run at the SHA unit's speed. A block took 90 ns through `Sum` and 51 in a chain of writes, but 32 when successive writes went to separate hashes, because the processor then overlaps them. `Sum` and a reused state both prevent that. `internal/crypto/multisha` pads by hand and reads the saved states. Sixteen lanes of our own SHA-256 would save about 0.6 µs more (computed), but they would see the key.

**Calls of 32.** Go can't preempt a call into C, and on one core it hands the processor to another thread only after a millisecond or two. Half a millisecond stays under that.

**Linking.** Our C declares the dozen public functions that it uses, and the linker finds them in go-ethereum's copy. That avoids a second copy of the library, at the price of repeating its prototypes.

## What failed
- **Compiler flags for the library.** The best of 40 short runs, in µs: `-O2` 17.0, its larger table (`COMB_BLOCKS=43`) 17.5, `-O3` 17.2, forced inlining 17.0, BMI2 and ADX 18.9.
- **Smaller groups of lanes**, to stay well inside the L1 cache: an addition took 128 to 136 ns on 8 vectors, and 124 to 131 on 16.

## Tests
| what | result |
|---|---|
| `go test ./internal/crypto/ecdsa -run AreTheLibrarys -signatures 2500000 -seed 2` | 10 million signatures on each path, in batches of 0 to 699 with a new key for each: all the library's, and no alarm |
| `go test ./internal/crypto/lanes -rounds 10000` | 1.28 million each of products, squares, differences and point additions at the limbs' extremes, against `math/big` and gnark-crypto, within their stated bounds |
| `go test ./internal/crypto/ecdsa -run Timing -timings 2000000 -v` | Welch's t was at most 1.1 for the comb with no blinding, the nonces, and the whole way to s. A planted branch on 64 secret bits gave 169. The machine was busy, which hides small leaks. |

Nothing here looks at power, or at leaks through the processor's frequency.

## Four of seven
Four keys can't spend, so a flaw that leaks the key of everyone who uses the lanes is survivable in that mix. The other three then need share only the fifth signature. With seven signers overloaded on six shared cores, in one run, the four signed 85 to 99% of the requests and the three 41 to 54%, against an ideal of 100 and 33. A queue model on the real choice of crews showed no shift until the three were about 10 ms behind, because signers whose backlogs are within 40 ms take turns.

## The ledger
Its verifier holds no secret, so it uses the lanes wherever it can. Its tables changed to the comb's odd digits, so that no digit is zero and all sums take the same steps. Each row's entries are prefetched while the last row is added. A retry with another key repeats the generator's half, which was simpler than keeping it.

| µs for a 5-of-7 input; best, median and worst of 7 runs in turn, on the busy machine | before | lanes |
|---|---|---|
| calls of 64 | 34, 38, 48 | 10.3, 11.1, 31 |
| calls of 64, with other signers for each input | 39, 57, 79 | 14, 19, 25 |
| calls of 1 | 40, 53, 64 | 16, 24, 30 |

The portable form at first lost a tenth, because its loading loop began to convert each entry. That is the lesson of `ledger-signatures.md` again: only a bare loop overlaps its cache misses. With the loop bare again its median was 42 against 44 before, in 15 runs.
