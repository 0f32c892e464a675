# A rehearsal halted the live group

**Found by** a tester, and listed as a known bug. The manual said to rehearse on copies of the live keys. A certificate from such a rehearsal halts the live group.

**Cause.** The certificate is valid, and has the same bytes as one from a history that the live disks have lost. No signer can tell them apart, and ignoring it would let a real rollback pay twice.

**Fix.** The recipe is deleted. A rehearsal takes new keys on every ledger, as it did on Bitcoin, and `backup verify` tests the live backups. The code is unchanged, so a rehearsal with the live keys still halts the group.

**Test.** `TestTheHaltAfterARehearsalWithTheLiveKeysCanBeLifted` replaces the expected failure, and demands the halt and its lifting.
