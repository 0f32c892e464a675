# A signer ran on with a failed sync

**Found by** the outside check, once, when all signers' syncs failed together. The signer had logged only its backup's failure. The check didn't name the file, and now does.

**Cause.** That run can't be traced. A reading of every sync found these:

| sync | its failure | now |
|---|---|---|
| A seal's renewal | was dropped, with no line in the log, which fits the report | stops the signer |
| The index's flushes, the volumes, and a log's new segment | waited for the next use of the disk, which a signer without a quorum may never make | stops it at its next turn |
| The file of filters | is logged, and the file is written anew | the same: it is only a cache |
| The files `BACKUP-…` and `LEFT-…` | shows in `health` | the same |

**Fix.** `Folder.Err` reports what the background has met, and the loop asks in each turn.

**Cost.** Three locks a turn.

**Tests.** `TestAFailedSyncOfASealIsKept` and `TestASignerStopsOnASyncThatFailsInTheBackground`.
