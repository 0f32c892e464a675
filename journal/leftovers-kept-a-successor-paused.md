# Frozen dust and written-off change kept a successor paused

**Found by** a tester, on real processes.

**How it showed.** `resume` said to move the funds first, and `succession move` found no coin to move. The old group had 40 frozen coins of 546 satoshis, or change in a closed wallet, and an unpaid id that was smaller.

**Cause.** The resume counted coins that no move takes. Each uncleared coin had to pay for a transaction of its own. And only a closed wallet's deposits were left out of the count, not its change.

**Fix.** Uncleared coins that are too small to move alone at one satoshi a vbyte share a transaction, still apart from the cleared ones. The bound doesn't rise with the fee rate, so a dear move mixes no larger deposits. The resume now follows every coin of a closed wallet, by the chain of eras that the checks bring, and counts none.

**Cost.** Such dust is released or returned together.

**Tests.** `TestFrozenDustThatHoldsUpAResumeCanBeMoved` and `TestChangeInAClosedWalletHoldsUpNoResume`.
