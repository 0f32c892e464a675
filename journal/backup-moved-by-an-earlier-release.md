# A backup that 0.5.0 had moved was refused

**Found by** an independent tester of backups. A signer went back to 0.5.0, moved its backup, upgraded again, and stayed `unbacked`.

**Cause.** 0.5.0 changes the disk's place, and leaves the identity of the old one beside it.

**Fix.** The identity is stored with its place, and ignored for any other. That costs one more fact.

**Test:** `TestAnOriginDoesNotHoldForAPlaceThatAnEarlierReleaseNoted`.
