# The mark's second stamp went stale under 0.3.0

**Found by** an independent tester of the store's mends, in 3 of 3 runs at dcf202e.

1. Three signers run this release, and go back to 0.3.0.
2. With two others, they acknowledge ten requests, whose payments are late on their way to the ledger.
3. Each of the three has the first 4 KiB of `blocks/SYNCED` and the tail of its log zeroed, and is upgraded again.
4. They become ready with the two that were absent. All ten ids are `unknown`, and sending them again pays each twice.

**Cause.** The mark had gained a stamp in a second sector, with no new format. 0.3.0 writes only the first sector. Once that was lost, the stale stamp made the zeroed tail pass for the end of the log.

| added since 0.3.0 | under 0.3.0 |
|---|---|
| The mark's second sector | Goes stale, as above |
| The index's note that vital keys are flushed | Goes stale: lost batches could take a change of integrity unnoticed |
| A stored halt, and the flag for a state that went back | Ignored: a halted signer would serve again |
| Second copies of blocks, `replaced/` | Left alone, which is harmless |

**Fix.** The folder has format 3, which 0.2.0 and 0.3.0 refuse without changing a byte. That alone is not enough: they give a damaged `FORMAT` their own number, and 3 is one bit from 2. So a start on format 2 believes neither the second sector nor the note, makes both true, and writes the new number last.

**A twin with no earlier release.** The second sector repeated only the stamp with the bounds, which a start leaves alone until it has read the log. Records that a crash had left beyond the mark were then counted, and covered by the first sector only. Now the second sector repeats both stamps. A log with neither copy of the first is unbounded.

**Going back** means an empty folder, which copies the state from peers. We considered a command that lowers the format. It would have to refuse a halted signer, and an empty folder takes seconds.

**Tests.** `TestNothingThatFormat2LeftStaleIsBelieved` cuts the power at each step of the migration, and fails without either half of the distrust. `TestTheMarksSecondSectorFollowsARunWithoutANote`. `TestAnOperatorGoesBackOnlyWithAnEmptyFolder` runs the real 0.2.0 and 0.3.0. The tester's script can no longer start 0.3.0 on the folder. With the number put back to 2 by hand, each request is paid once.

**Cost.** No going back with the data. A flipped bit in the first stamp of a mark that an earlier release wrote makes that signer level as an empty disk does. An independent tester stopped a group so, at four signers' first starts. We kept that at first, since the second stamp may be stale there, and [mended it later](needless-loss-of-integrity.md).
