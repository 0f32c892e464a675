# A salvage's successor began with the old group's first policy

**Found by** an independent tester of the operator's tools.

**How it showed.** The runbook had the policy saved with `rules show`, which a halted group can't answer. The operators had only the charter's, and the successor paid a stolen key that had been removed long before.

**Fix.** `succession salvage` writes the folder's policy beside the handover, and the runbook founds the successor with it. `succession check` prints each operator's own, to compare with the new charter, since the salvaged folder may be behind. With `--without-data` there is none, and the salvage says so.

A check in `charter create` was rejected: a successor may well have another policy, and the handover doesn't say which keys were removed.

**Test.** `test/cli/halted.txtar`. The tester's case passes on real processes.

**Cost.** One more file.
