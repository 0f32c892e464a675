# An emptied disk halted on a milestone that its group had given up

**Found by** an independent tester of [milestones](milestones.md). All operators had lifted a halt. One signer later started empty, and the same client halted it again.

**Cause.** The operator's word was kept only on that disk.

**Fix.** A signer that ignores milestones says up to which epoch, in answer to each status. A peer takes the highest epoch that the rest of a quorum names. Those include an honest signer, so liars can't switch the check off. A signer that has halted still waits for its own operator.

A vote would put the word in the group's state, but a halted group takes none.

**Cost.** A message of a few bytes for each status, in such groups alone. With fewer than four such peers up, the signer can halt as before.

**Test.** `TestAnEmptiedDiskIgnoresAMilestoneThatItsGroupHasGivenUp` was expected to fail.
