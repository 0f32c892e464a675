# All signers crashed at request 2,097,152

**Found by** two independent testers, of the core and of the plan. With over 16,384 treasuries in use, all seven signers panicked in the epoch that first reached the horizon, and again at each start.

**Cause.** `moveHorizon` got treasury 0 by the readers' `peek`, which trims the cache of accounts. An epoch's accounts are marked unsaved only at its end, so the trim dropped them.

**Fix.** It uses `first`, and `peek` asserts that no epoch or trial is under way. The assertion doesn't depend on the cache's size, so any test that reaches such a call fails. A check for nil where it crashed would have lost the changes in silence. Nothing that plan 5 derives or stores has changed.

**Test.** `TestAllFeaturesAtOnce`, with a cache of one account and a short horizon, panics without the fix, in seeds 20, 23 and 24 among others.
