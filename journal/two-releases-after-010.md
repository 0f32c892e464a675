# A group that leaves 0.1.0 for two different releases can stall

**Found by** a new test's set-up, which failed now and then on real processes. Five signers went from 0.1.0 to this release, and two to 0.2.0. All seven stayed `recovering` under version 1.

**Cause.** A quorum knows version 4, so the plan waits a day for the members that know only 2. It doesn't move to 2 meanwhile, and no later release serves under 1. It passes only if an epoch shows five later programs before it shows five that know 4. By the code, 0.3.0 beside 0.2.0 does the same, and so does a liar that says 2.

**Rejected.** The five could say 2 for a moment, as they do [after a day](version-after-a-day.md). But version 2 would then begin with [the guards](resume-during-an-upgrade.md) off for some epochs, in which a liar could have a renamed key's id paid again.

**Fix.** Under version 1, a quorum that knows version 4 waits for nobody. I first thought that the rule couldn't change, since earlier releases compute the same wait. But the argument for overruling them holds here too. No history of an earlier release has five such blocks, so none derives anything else. And the earlier signers are too few to commit another outcome, even with the liars.

**Tests.** `TestAGroupLeavesRules1ThoughTwoUpgradeToAnEarlierRelease` was an expected failure. `TestAGroupLeaves010ThoughTwoUpgradeToAnEarlierRelease` has the real releases. Which way it goes depends on the first round, so it accepts both.

**Cost.** The one or two earlier signers derive another state, set their data aside, and stop until they are upgraded. Until they have copied the state, they count as lost disks.
