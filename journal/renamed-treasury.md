# A new name in the directory moved every signer to an empty folder

**Found by** an independent tester of the operator's tools, at 36f56d3.

**How it showed.** The configurations named the treasury by address, and the directory gave it a new name. After SIGHUP all seven waited for a snapshot, each on a new folder beside the old one.

**Cause.** The folder goes by the name, and nothing tied it to the charter.

**Fix.** Each folder has a label with its charter and the name that it was last used under. A group whose folder is empty takes over the one with its charter, at a reload and at a start.

Looking for the charter alone would be wrong: an operator who moves a folder aside, to rebuild from peers, would get it back. So a folder counts only if it still has the name on its label.

The first fix renamed one folder at a time. A tester of it gave one treasury another's old name, and stranded a folder. All now leave their names before any takes a new one.

**Tests.** `TestAFolderFollowsItsTreasurysName` and `TestTwoTreasuriesCanSwapNames`. The tester's case passes on real processes.

## In the same step as the upgrade

A folder of an earlier release gets its label at its first start, so a new name in that step still gave an empty folder.

**Fix.** A group with no data doesn't start, and isn't founded, beside a disk that has no label and no name of the directory. The error says to rename that folder or move it away.

Taking it over was rejected: it may be an old copy, and starting on that is a restore. Opening it to read its charter would write to what may be a backup.

**Test.** `TestARenamedTreasuryDoesNotStartEmptyBesideAFolderOfAnEarlierRelease`. It replaces an expected failure that wanted the folder to follow.

**The old name went to a new treasury on the same host.** An independent tester of that fix found that the folder then passed for the new one's, and the renamed group began empty. Groups with data now start first, which labels each folder that is accepted. One with no data doesn't start beside a folder that is still unlabelled after that. `TestAGroupDoesNotStartEmptyWhileAnotherHasTheNameOfItsUnlabelledFolder`. So at the upgrade a damaged folder also holds up an empty group beside it. `init` opens no other group's folder, and still says to start the signer, which then names the cause.

**Cost.** An earlier release's folder of a retired treasury must leave the data folder before a new group starts there. If the old name has gone to a treasury that this host doesn't serve, the folder passes for that one's leftover.
