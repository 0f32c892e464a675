# The audit failed while an old wallet lacked holders

**Found by** a tester, on real processes, with a lost wallet key and two signers down.

**How it showed.** The group paid on from its new wallet. `balance` called 5,000,000 confirmed satoshis `pending`, and `audit` failed with `misplaced_coins`, for which the manual says to pause. Both were right again once the signers were back.

**Cause.** The pool keeps picks off a stalled wallet's coins by counting them as planned outputs. The summary took its figures from those stages. The audit demanded that `available` equal the statement when nothing is in flight.

**Fix.** From plan 8 on, the summary counts those coins in `available` and `coins`. Under plan 7 signers of both releases must give equal answers, so those stay. The audit therefore compares the sum of `available` and `pending`, which holds under both plans.

**Cost.** None that was measured. Nothing stored changes.

**Tests.** `TestConfirmedCoinsStayAvailableWhileTheirWalletLacksHolders` and `TestCoinsThatPlan7CallsPendingForLackOfHoldersAreInTheirPlace`.
