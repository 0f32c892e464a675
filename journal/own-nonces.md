# A fault in our own derivation of nonces released signatures

Listed as a risk by the [review of signing](signing-review.md#what-remains), and left for speed. No real fault is known. A derivation of our own has since come back with further guards, [for vector signing](cheaper-nonces.md) and then [for the default](around-the-signature.md).

**How it showed.** A test spoiled one constant of the derivation after its self-test had passed, as a flipped bit would. Signatures with wrong nonces then left until the sample, one in 256, met one. They were valid, so verifying could not have helped. That test is `TestAFaultInDerivingNoncesReleasesNoSignature`, in the commit "Show that a late fault in deriving nonces releases signatures".

**Cause.** RFC 6979 was written out here on `crypto/sha256`'s saved states, to save the library's portable SHA-256. The same code ran at all seven signers, by default, so a bug that depends on the data would leak all the keys at once.

**Fix.** libsecp256k1 derives every nonce, on both paths, and the default path is now the library alone. The derivation, its self-test and package `multisha` are gone. So is that test, which has nothing left to spoil, and two more of the removed code. `TestSignaturesAreTheLibrarys` still compares both paths with another binding, and `TestTheSampleCatchesWrongNonces` now hands the sample valid signatures with other nonces.

**Not chosen.** Keeping our derivation for vector signing only, since that is optional. Its other code is checked by verifying every signature. The nonce was the one part that nothing could check without doing the library's work again.

**Cost.** `go test ./internal/crypto/ecdsa -run '^$' -bench Sign`, undisturbed µs a signature, one run of each on a busy machine:

| | before | after |
|---|---|---|
| default, batches of 128 | 18.7 | 21.0 |
| vector, batches of 8 | 9.2 | 11.8 |
| vector, batches of 128 | 3.1 | 5.8 |

**What remains.** A hardware fault inside libsecp256k1, as for any user of it. A side channel in the lanes of vector signing, which no test can rule out. Neither has a test.
