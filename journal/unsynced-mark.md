# The sync mark trailed after a power loss

**Found by** an independent tester of the disks, on real processes. We knew of the window, and had taken it for the edge of the fault model. Five signers acknowledged ten requests. Three lost power, each with one bit flipped in its newest records, and came back beside the two that had been away. All ten requests were `unknown`. With the ledger up, all ten were paid twice.

**Cause.** `SYNCED` was written after each sync and left for the kernel to write back, so it could be 30 s old. A start takes the first bad record beyond it for a torn write, and erases that with all that follows. The signer stayed intact, having forgotten blocks that it had signed. History, the state and the ledger node had the same mark.

**Fix.** `mark.set` syncs, so no `Sync` returns before its mark is durable. The damage is then a gap, and the signer waits for the blocks. A start writes and syncs the state's mark even if it finds nothing new, since the last run may have died between the two steps. No format or message changes.

The two fsyncs can't run side by side. A mark that reached the disk first would turn a true torn write into a gap that no peer can fill.

**Tests.** `TestDamageToTheLastSyncIsNoTornWriteAfterAPowerLoss` and `TestAStartMarksAllThatItShows` in the store. `TestLogSparesTheDisk` counted one fsync for a round, and now counts two.

The simulation had missed this because it modelled the salvage's result, and so assumed the very thing that was wrong. `memstore.LoseBlocks` now writes the log to the real store on a file system in memory, cuts the power, damages the bytes and keeps what the real salvage keeps. With the fix, seeds 1000000 to 1000029 strike the same 1,598 gaps as before, and pass. With `old-unsynced-mark.patch`, 24 of the 30 fail, and so does `TestZeroedTailsAfterAPowerLossLoseNoRequest`, which plays the tester's case. The tester's two scripts pass.

**Cost.** A second fsync in each round, and for each block of the ledger. `BenchmarkRound` went from 0.36-0.41 ms to 0.69-0.80 ms (three runs each, ext4 on a shared virtual machine). Where the group used to go on with a hole in its memory, it now waits for a signer that has the blocks.
