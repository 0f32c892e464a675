# A group that leaves 0.1.0 for two different releases can stall

**Found by** a new test's set-up, which failed now and then on real processes. Five signers went from 0.1.0 to this release, and two to 0.2.0. All seven stayed `recovering` under version 1.

**Cause.** A quorum knows version 4, so the plan waits a day for the members that know only 2. It doesn't move to 2 meanwhile, and no later release serves under 1. It passes only if an epoch shows five later programs before it shows five that know 4. By the code, 0.3.0 beside 0.2.0 does the same, and so does a liar that says 2.

**Not fixed.** Earlier releases compute the same wait, so its rule can't change. The five could say 2 for a moment, as they do [after a day](version-after-a-day.md). But version 2 would then begin with [the guards](resume-during-an-upgrade.md) off for some epochs, in which a liar could have a renamed key's id paid again. A wait is the lesser harm, and upgrading or stopping the two ends it. That was reasoned, and not built.

**Test.** `TestAGroupLeavesRules1ThoughTwoUpgradeToAnEarlierRelease` is expected to fail. The test that met it is about something else, and now takes all seven through 0.2.0 first.
