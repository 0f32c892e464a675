# A signer of a halted group blamed the quorum

**Found by** an independent tester that restored all seven from backups of different moments. Five said `halted`, and the other two `no-quorum`, which sent their operators to the wrong runbook.

**Cause.** A signer named its halted peers only while it was levelling. One that got past that, and then had no rounds in which to find out for itself, saw only a stall.

**Fix.** It also names them once the order has stalled.

**Test.** `TestASignerWhoseGroupHasHaltedDoesNotBlameTheQuorum` fails without the fix.

## None halted at all

The same tester then had all seven say `no-quorum`, with each backup from a moment of its own.

**Cause.** Five older disks sign twins of rounds that later ones hold. That is more than the order can bear, so it stops, and no read can show that a spend is unknown.

**Fix.** A signer says `halted` if its order stands still, it has not vetted the ledger since its start, and it has seen twins by more signers than may be faulty. That changes only the error and the phase, and ends if the order moves.

**Test.** `TestAGroupRestoredFromDifferentMomentsHalts` draws 60 such restores, of which two stall so. In 30 on real processes, three did, and each was named.

**Cost.** This halt is not stored. A sound group could be misnamed in a stall just after a start, if three disks were replaced in turn within its last rounds.
