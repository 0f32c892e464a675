# An era's end took over 200 syncs in a row

**Found by** [the outside check](ending-an-era.md#the-pause), where payments stopped for 9 s beside slow disks.

**How it was measured.** Five of seven signers ran, and `strace` added 100 ms to each sync of one of them, for any file or folder. One client paid in a loop, and two eras ended. The cores were shared with other heavy work.

| step at the slow signer | before, s | now, s |
|---|---|---|
| ending the era, signing the next, and closing the folder | about 2 | 1.8 |
| opening and closing the folder again | 4.4 | none |
| building, changing and closing the draft | 9.9 | 0.1 |
| putting it in place | 2.7 | 1.6 |
| sealing it | 1.4 | 1.3 |
| opening it, as at any start | 3.9 | 3.9 |
| **the longest wait, in two eras** | **26.6, 37.6** | **10.7, 11.1** |

With no era's end, the longest wait was 1.5 to 1.7 s. The rest of the total is recovery, and the payment's own rounds. The 37.6 s was not traced.

**Cause.** The draft was built with the steps of a disk in use, each synced before the next. But any crash discards a draft, so the order in which it reaches the disk doesn't matter.

**Fix.** The draft's syncs wait until it is closed, and then run side by side. The signer renews the folder that it has open, so nothing has to be opened again to show that it is no copy. The swap has the same renames as before.

| option | verdict |
|---|---|
| Empty the logs in place | Not built. It would save about 6 s more (computed). But a crash would leave the new era's facts beside the old logs, and every reader of a folder would have to finish that first, which release 0.7.0 can't. |
| Hand the open folder to the next era's loop, and sync the folders above it side by side | Not built. It would save about 2 s (computed). The seals can't be tested on the fake file system. |

**What remains.** Such a signer still stops a bare quorum for 11 s.

**Tests.** `TestARenewalKeepsTheLastWritesAndMakesFewSyncsInARow`, which counts 104 syncs in a row if the draft's don't wait, and allows 30. `TestARenewalIsAllOrNothingAndKeepsNoDisk` fails if either the files' or the folders' last syncs are left out.
