# A signer that moved back ran on the folder that it had left

**Found by** an independent tester of the operator's tools, at 36f56d3.

**How it showed.** Three signers moved to spare hosts and later back, by the documented steps. With two others down, the group forgot a new policy and a refusal, and paid the refused id.

**Cause.** A host keeps a dropped group's folder, and opened it as intact. So each move back made an old disk.

**Fix.** `fleet move` counts each signer's moves, and a folder's label has the count at its last use. One move behind, the folder was brought along. Further behind, it is set aside and the signer recovers as an empty one.

Marking a folder when its group is dropped fails in three ways. The old host may only have been stopped. A folder that is copied to the new host would carry the mark. And a group that all seven drop and add again would have no intact signer. The count has a file of its own, since hosts of 0.3.0 refuse unknown keys in the others.

A tester of the first fix found three faults in it. A reload on the old host raised its count, so counts now rise only on another host or an empty disk. Founding wrote the highest count of any member, which hid a later move back; the label now has every member's. And moves that were called off set sound folders aside, at all seven. No host can tell that from all seven having run elsewhere, so no automatic choice is safe. A folder is now set aside only if four members have moved less than twice. Otherwise the group doesn't start, and the error gives both ways on. That tester's case therefore still pays nothing until the operators answer, but keeps its data. The hosts have the same files in both cases, and the ledger shows no refusal or new rule, so only the other hosts or a person can tell. `TestAGroupGoesOnAfterAllItsMovesWereCalledOff` is expected to fail.

**Test.** `TestAFolderThatAnEarlierStayLeftIsNotUsed`. The tester's case passes on real processes.

**Cost.** A signer that is moved and moved back without having run elsewhere copies its state again at its next start. Once four of seven have moved twice, a move back takes an operator's word. Moves by an earlier release, or by hand, are not counted.
