# A held request slept on after fees fell

**Found by** an independent tester of recorded histories.

**How it showed.** In a quiet group of 1,000 treasuries, a request was still held 45 s after fees had fallen. Reads then made rounds, and it was paid.

**Cause.** An epoch wakes 16 of the treasuries that a new rate could help, and an idle group makes no epochs.

**Fix.** Under plan 6, a change of the rate keeps the group busy until all on that list have seen it, at 256 more in an epoch. So does the switch of plans.

**Cost.** About four epochs for each thousand such treasuries, whenever the rate moves.

**Test.** `TestAnApprovedRequestWaitsForFeesToFallAndNoLonger`.
