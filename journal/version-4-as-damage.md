# 0.3.0 took a state of version 4 for damage

**Found by** an independent tester of the plan. A signer of 0.3.0 that copied such a state set its data aside about 145 times in 10 s, and never asked for an upgrade.

**Cause.** Version 4 added fields to a page, and the state still said format 2. The page is decoded before the plan's version is looked at.

**Fix.** Once version 4 is in force, the state says format 3, which is checked before any page. Until then it says 2, since all releases must store the same bytes. A page of its own for the new fields would have mended only this one case.

**Test.** `TestOnlyRules4AreStoredInALaterFormat`. There is no cost: 0.3.0 could never go on from such a state.
