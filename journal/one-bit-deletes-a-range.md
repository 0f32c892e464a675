# One bit deleted a signer's own keys

**Found by** an independent tester of the core. With one flipped bit in a write that the start replays, a signer was no longer intact, and didn't say so. With one at each of four signers, all seven stayed `recovering`.

**Cause.** A start applies those changes of a damaged batch whose keys the audit checks. One bit makes a `Set` into a `DeleteRange`, which ends at the value, and only its first key was asked about. From a manifest entry it reached over all of `\x00replica/`: integrity, halt, gaps and owner. A rebuild of the index did the same.

**Fix.** A damaged batch deletes no range. Allowing ranges within the checked keys would still let one bit delete most of the state. A true range that is passed over leaves pages, entries or hints behind, and those are checked like any others.

**Twins.** None were found by reading. Every other change touches one checked key. The audit compares pages and entries with the certificate, and a hint is used only while it has its segment's hash.

**Test.** `TestADamagedBatchDeletesNoRange`, for a start and for a rebuild. **Cost.** None.
