# A gateway's bumps overtook its cancels

**Found by** an independent tester, on btcd. In a call with one cancel and 120 bumps, about 96 bumps got `not_bumped` for lack of the volume that the cancel freed.

**Cause.** Cancels and bumps shared a stage. Bumps left as the stage was gathered, and [the cancels together](../docs/control.md) only afterwards.

**Fix.** A run of bumps is a stage of its own. A call that alternates bumps with approvals now takes a round trip for each change.

**Test.** `TestBumpsShareNoStageWithACancel`.
