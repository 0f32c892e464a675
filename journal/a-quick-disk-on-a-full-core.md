# Health called a quick disk slow

It was a known issue. A sync of the logs was timed as a whole, and on a full core its goroutine waits for the processor after each write and each fsync.

**Fix.** The store adds up the time inside the fsyncs alone, which it measured already to choose how to run the next. Judging by the quickest recent sync was rejected on paper: on a core that stays full, every one waits.

**Cost.** `quorate_disk_slow` no longer sees a slow write before the fsync, though a sync that hangs is still timed as a whole. Time that other processes keep the thread from its core still counts.

**Test.** `TestASyncsWaitForTheProcessorIsNotTheDisks`.
