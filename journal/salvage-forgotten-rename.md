# A successor paid an id again, because the salvaged folder had missed a rename

**Found by** an independent tester of the operator's tools.

**Showed as.** Under 0.1.0 a key paid an id, the group was backed up, the key paid another, was renamed, and paid a third. The backup was salvaged with whole and true records, and every check passed. The successor paid the second or the third again, by which name its policy kept. With `--without-data` it paid two.

**Cause.** A withdrawal is `ambiguous` if version 1 recorded the same under another name. The handover says where version 1 ended and how many names there were, and took both from the folder. Forgotten requests and names of `--new-requester` lay beyond those bounds.

**Fix.** Every salvage of a group that began under version 1 marks its handover with the number of all its names and requests. The successor, and each after it, guards up to those. A check refuses such a group's handover without the mark.

**Not done.** Raising the two existing bounds needs no new format. But they also decide which ids a renamed key *owns*, so it would have read a stranger's later requests under its old name as its own. Marking only when ids are forgotten fails too: a folder that lags could not tell whether the mark is due.

**A false refusal, with the same root.** A folder that was restored from a backup of 0.1.0 and started ends version 1 at its own last request, and then refused the true handover. Now only a folder that has recorded a request under a later version insists on its number. The test that asserted the refusal has such a folder now.

**Tests.** `renamed_test.go` and `TestARestoredFolderMayHaveEndedRules1Early` in `salvage`. Both cases were also run on real processes, before and after.

**Cost.** Release 0.3.0 refuses such a handover, and its successor must begin under version 4. There a new id costs one search for each old name. A withdrawal that equals another name's inherited one in id, address and amount is `ambiguous`, even if that came after version 1.
