# A signer of a halted group blamed the quorum

**Found by** an independent tester that restored all seven from backups of different moments. Five said `halted`, and the other two `no-quorum`, which sent their operators to the wrong runbook.

**Cause.** A signer named its halted peers only while it was levelling. One that got past that, and then had no rounds in which to find out for itself, saw only a stall.

**Fix.** It also names them once the order has stalled.

**Test.** `TestASignerWhoseGroupHasHaltedDoesNotBlameTheQuorum` fails without the fix.

**What is left.** The tester's script has a second outcome, which it met after 8 and 21 tries: all seven say `no-quorum`, and none halts. Probably the five older backups sign twins of the rounds that the two later ones hold, and the order stops before anyone reads the ledger. That was not traced. Five stay `recovering`, so nothing is paid or answered.

**Cost.** None.
