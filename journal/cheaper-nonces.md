# Cheaper nonces

**Problem.** In a profile of seven full one-core signers, libsecp256k1 took 52.5% of the default's time, and its portable SHA-256 alone took 9.5%. All of that hashing is RFC 6979. With vector signing it was three fifths of a signature.

All figures are from a Zen 5 virtual machine whose other cores were busy.

## The library can't be made quicker here

Version 0.8.0 takes a SHA-256 from its caller. go-ethereum 1.17.12 is the latest release served, and still has the old library. Erigon's module for it is not served, and we found no other that is well kept.

Compiler flags had failed twice before, on idle cores. We tried again because a busy core might reward fewer instructions. It doesn't. These are µs for a signature with a given nonce, from nine builds that took turns 500 times:

| GCC 12 | best | median |
|---|---|---|
| `-O2`, as built | 16.5 | 18.4 |
| `-O3`; with all inlined | 16.5; 16.4 | 18.2; 18.1 |
| the library's assembly | 16.6 | 18.4 |
| its largest table | 16.1 | 17.8 |
| `-march=x86-64-v3`, in three variants | 17.4 to 17.8 | 19.2 to 19.4 |
| no vectorising | 18.3 | 20.4 |
| `-O2`, only k·G | 15.0 | 16.6 |

## The default: dcrd's nonces

The default has [since taken the lanes too](around-the-signature.md), but for batches of under eight.

dcrd's `NonceRFC6979` is what btcd signs with, and it runs on `crypto/sha256`. Its nonce goes to `secp256k1_ecdsa_sign`, which still does everything else. Nonces fell from 9.5% of a full signer to 5.1%. Nearly half of the rest is dcrd's own overhead, such as 15 allocations.

The default path also gained what only vector signing had. It signs from copies that are compared afterwards, and the library alone makes a sample again.

**The cost.** dcrd leaves the key and the nonces in freed memory. Whoever can read that can read the signer's own copy of the key.

**Not chosen: sharing the inversion of the nonces.** The table's last row shows that it would save 1.8 µs, less 0.3 for the products, or 3% of a signer (computed). But the ECDSA equation would then be this project's code at all seven operators, with nothing to verify it. Verifying costs 1.2 µs.

## Vector signing: each nonce twice, in lanes

[Our own derivation was removed once](own-nonces.md), because a late fault released signatures, and checking seemed to need the library's work again. It doesn't. Sixteen lanes make a nonce so cheap that it can be done twice, and faults come in three kinds:

| fault | what stops it |
|---|---|
| one that passes, or is in one lane | The second derivation, in another lane. It is compared after the nonce's last use. |
| a lasting one in all lanes, such as a flipped constant | libsecp256k1 derives one nonce of every batch, before any leaves. |
| a bug that needs rare data | Nothing. But the code has no branch, no carry between words and no length that varies. |

`TestAFaultInDerivingNoncesReleasesNoSignature` is back, and spoils a constant in each lane and then in all.

| µs a signature, in 128s, at the first percentile | nonce | all |
|---|---|---|
| before, by the earlier entries | 3.6 | 5.8 |
| AVX-512 | 0.68 | 3.3 |
| AVX2 | 1.67 | 8.0 |
| AVX2, with the first key's two blocks hashed once for all | 1.38 | |

With dcrd's nonces here too, a signature would take about 1.5 µs more, or 5% of a signer (computed).

**Not built.** A second derivation by the SHA instructions would share no kernel with the first. It would save about 0.2 µs with AVX2, and cost 0.4 with AVX-512 (computed).
