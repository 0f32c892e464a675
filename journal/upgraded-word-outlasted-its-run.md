# A signer that went back still counted as upgraded

**Found by** reading [the wait for the upgrade](wait-for-the-upgrade.md). A peer's word that it is upgraded was never forgotten. If it then went back to 0.2.0, health no longer named it, and its word could still buy a round.

**Fix.** The word lasts for the run that gave it. A peer that is still upgraded repeats it.

**Test.** `TestASignerThatGoesBackNoLongerCountsAsUpgraded`, with the real 0.2.0. It fails without the fix.

**Cost.** None.
