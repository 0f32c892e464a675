# A review of signing

This is a review by a language model that had not written the code. **It is not an audit.** It covers `ecdsa`, `lanes` with its generator, `multisha`, `shalanes`, `field`, `SigHashesOfAll`, the alarm and the ledger's verifier, as of 57f1a43. The method was reading, planted faults and differential tests. Bounds were followed by hand, not by a prover, and the assembly was read through its generators, which tests hold to the files.

It found no input that gives a wrong signature, hash or verdict on a sound machine. It found four gaps in the checks that stand behind that. All are mended.

## Findings

### 1. A bug at one place of a batch released wrong nonces (every operator)
The sample took one signature of a signer's first batch, and its comment said that a build that derives wrong nonces releases none. But nonces are derived 16 at a time, and a first batch is often of one. With one of the 16 hashes made to ignore its input, a signature with a publicly known nonce left, with no alarm. Each such signature had one chance in 256 of being sampled, and one is enough to give the key away.

Each workspace now derives 32 nonces for a made-up key before its first use, and compares all with the library's own function. That also covers a Go release that changes the meaning of `crypto/sha256`'s saved state. The test is `TestAWrongNonceAtOnePlaceOfABatchIsNeverUsed`.

Deriving every nonce twice would cost 0.9 µs and repeat any bug. Having the library derive them all gives back the default path's larger gain. We did neither.

### 2. A nonce that changed while it waited was used (every operator)
The design knew this gap, but it is cheap to close. A nonce k ± 2^j gives a valid signature, so verifying doesn't help. Beside the right signature of the same hash, 512 guesses find the key (computed). Nonces now have a second copy, which is compared after their last use, as the key and the hashes were. The test is `TestANonceThatChangesWhileItWaitsIsNoticed`.

### 3. Two flipped bits could pass the batch check (vector signing)
The weights were ±2^i, on the reasoning that errors in their ratio take an attacker who places exact faults. But a flipped bit of a blinded nonce moves its point by ±2^j G. So two flipped bits in two signatures are in such a ratio by nature, if their positions differ by less than the batch's size.

| bits apart, in a batch of 4 | 1 | 2 | 3 |
|---|---|---|---|
| checks passed of 100, with weights ±2^i | 7 | 5 | 3 |
| with weights ±(1 − λ)^i | 0 | 0 | 0 |

What passed had a wrong r with the right nonce, which beside the right signature gives the key away. The base is now 1 − λ, where λ is the curve's endomorphism. That adds one field and one scalar multiplication a signature; a base of 3 would add a point addition. `TestNoTwoWeightsAreInTheRatioOfAPowerOfTwo` goes through every pair of places and of bits, and `TestTwoFlippedBitsNeverCancel` failed before.

This is still not a check with random weights. Errors chosen in the ratio of two weights pass about once in twice the batch's size, and a failed try raises the alarm.

### 4. Nothing independent checked a signature hash at run time
Signers and the simulated ledger all hash with `shalanes`, so they would agree on a wrong hash. Tests compare it with `crypto/sha256`, but on a machine without AVX-512 they compare that library with itself. No key is at risk, since the nonce follows the hash that is signed. Bitcoin would refuse the transaction.

`SignTemplates` now hashes one random template of every call with `crypto/sha256` too. A mismatch raises the alarm, after which the kernel makes no signature hash; before, it went on. The test is `TestAWrongSignatureHashIsNotSigned`. The test of every length stopped at 256 bytes, short of a 5-of-7 preimage, and now goes to 2,048.

### Their cost
No change shows through the noise of a busy machine. In µs for a signature, as the best, median and worst of five runs in turn:

| | before | after |
|---|---|---|
| default, 128 | 19.5, 25.2, 30.1 | 17.5, 19.4, 27.2 |
| vector, 8 | 9.5, 11.5, 12.7 | 9.1, 9.9, 13.1 |
| vector, 128 | 3.1, 3.8, 4.3 | 3.2, 3.4, 4.2 |

## What held
| question | answer |
|---|---|
| A hash at or above the order | It is reduced before the derivation, as in the library's source. |
| RFC 6979's retry | On the default path the library derives the next candidate, which a new test compares with btcec's. On the vector path it would be a false alarm, once in 2^128. |
| Reused buffers, concurrency | A workspace has one goroutine, and is wiped after each batch. 200,000 signatures from shared signers were btcec's, and 10,000 under the race detector. Another 1.6 million on each path were libsecp256k1's. |
| Constant time | The kernels branch only on their count. `pick` loads whole rows, and digits reach only masks and permutations of registers. Welch's t was at most 2.0 in 300,000 timings, against 215 for the planted branch. |
| The inversion in variable time | Its input has a fresh uniform factor, which nothing else in variable time sees. |
| Limbs and carries | The stated bounds follow, and each offset exceeds what is subtracted. |
| Exceptional points | They leave zz zero for good. The comb then gives a point off the curve, and the ledger asks the library. |
| Processor features, preemption | The instructions are within the features that are tested for. Go doesn't preempt assembly, and no kernel keeps state in registers between calls. The tests of `ecdsa` pass with `GODEBUG=cpu.all=off`, and with `fips140=on`. |
| The ledger's verifier | Of about 270,000 crafted signatures (`-crafted 3000`), neither fast path accepted one that the library refuses. Keys and both scalars were near zero, powers of two or half the order, with halves that are equal or cancel. The lanes proved 101,746 of the 111,778 valid ones, and left the rest to the library. |

## What remains
- **The blind is a second line of defence, and a thin one.** Up to 511 nonces share one. Whoever reads two blinded nonces in full has the difference of two nonces, and so the key. Partial leaks face only one more unknown. So "never sees the key" doesn't make a side channel harmless: the comb's constant time is what protects, and then the mix of four in seven.
- **The default path verifies nothing**, like libsecp256k1. A fault inside the library's k·G, or one inside the derivation that appears after the self-test or depends on the data, meets only the sample.
- **Registers and stacks are not wiped.** The process holds the key anyway.
- **The other users of `shalanes`** (transaction ids, receipts, checkpoints) have no sample of their own. A fault that depends on length could spare the signature hashes.
- **CI runs the assembly only if its machine has the instructions.** Run the tests on one that does before a release.
- Power, frequency and speculative leaks were not looked at.

## Should `multisha` and `shalanes` be one package?
No. They share only the padding rule. `multisha` takes secrets, has no SHA-256 of its own, and is wiped. `shalanes` is our own kernel, and leaves messages in pooled buffers. With two packages the imports show that no key reaches that kernel. `multisha` lost its method for messages of uneven length, which only signature hashes had used.
