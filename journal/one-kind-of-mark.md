# A moved key lost the marks of its left backups

**Found by** an independent reader of the code. `fleet move` carried `ENDED` and `UPGRADED`, but not `LEFT-`, `HOLDER-` or `FIRST-`. On the new host, a backup that had been left could pass for current.

**Cause.** Three mechanisms wrote files beside the key, and the move had its own list of two names. One mechanism dropped errors and synced nothing. Removing a mark also failed to sync, since that looked for the removed file.

**Fix.** All five are now marks: `KEY.KIND-SUBJECT` beside the key, and `KIND-SUBJECT` among the data. One function writes them, whole and synced. The move lists the files, so it needs no list of kinds. The two that name a charter have a checksum, and a damaged one names none. A regtest signer that can write neither `FIRST-` file takes no signature for the address alone.

**Cost.** `HOLDER-` now goes by the key file's name, and no longer by its folder. A key that is renamed without its marks, and gets a new data folder, loses it.

**Tests.** `host/marks_test.go` and `TestALeftBackupStaysLeftOnTheNewHost`.

## One backup under two names

**Found by** an independent tester of the backups. Signers changed to a bucket's second endpoint while the first was down. A restore through the first then made copies of seven live backups. Conversely, a left backup passed for current under any new name.

**Cause.** A restore looked for the mark of the name that it was given.

| option | verdict |
|---|---|
| Tell the operator to delete the marks | The first mend. It rests on the operator, and misses the converse. |
| Mark a round, below which no backup is current | On paper. The mark must then follow a block of the new run, and fall again after a restore on the operators' word. |
| **Each entry says under which name it was written** | Chosen. A restore looks for the mark of the last entry's name. |

A mark on another name of the live backup is now harmless. So the signer writes it before it asks the old place, and the timer for a place that hangs is gone. `verify` reports a left backup too. Entries of 0.5.0 have no name, and go by the one in the settings.

**Tests.** `TestLiveBackupsPassForCurrentUnderANameThatWasLeft`, and the second half of `TestBackupsThatWereLeftAndNeverReachedAgainDoNotPassForCurrent`.
