# Too few open files at the first start on a folder of 0.1.0 ended in a panic

**Found by** an independent tester of the core, who made each call of a start fail in turn. The signer panicked and exited with 2, in place of an error. The next start was sound.

**Cause.** Pebble replays that release's write-ahead logs into tables while it opens, and starts a goroutine to gather their statistics. If the opening then fails, nothing ends that goroutine, and it uses the closed cache. Later folders have no such logs.

**Fix.** Those logs are replayed in an opening of their own, without statistics.

**Test.** `TestAFirstStartOnFormat1ThatRunsOutOfFilesEndsInAnError` panicked in 3 of 3 runs without the fix. The tester's script showed no panic in four runs of ours, even before the fix, so we can't be sure that it met the same one.

**Cost.** One more opening of the index at that start.
