# A salvage vouched for a policy that it could not know

**Found by** our own review of the fix for [a backup's policy](salvage-stale-policy.md).

**How it showed.** Only the policy changed after a backup. The salvage saw no sign of that, and wrote the old policy ready for `charter create`. The successor had the removed key, or the old limits.

**Cause.** A folder that was not seen to be behind counted as current. No check can mend that: the folder, the ledger and the records are those of a group that never changed its policy. The first attempt stopped there. But the operators, who voted for the change, do know.

**Fix.** Every salvaged policy is commented out, and `charter create` refuses it until they have confirmed it. `succession check` calls it unconfirmed. Both still say when the folder is seen to be behind.

**Test.** `test/cli/salvaged-policy.txtar`, on real processes. It replaces an expected failure that asked for the impossible check.

**Cost.** Every salvage has the operators edit one file, even after a theft. If they confirm a line that no longer holds, nothing catches it.

**A lead that was no bug.** A second salvage stops at a policy file that was edited, and leaves both files as they were. That keeps the edit. The runbook now has a copy edited, which is in nobody's way.
