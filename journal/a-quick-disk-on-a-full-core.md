# Health called a quick disk slow

It was a known issue. A sync of the logs was timed as a whole, and on a full core its goroutine waits for the processor after each write and each fsync.

**Fix.** The store adds up the time inside the writes and fsyncs. The first version left the writes out, and an independent tester showed that a disk with slow writes then went unnamed (`TestASlowWriteIsTheDisksTime`). Judging by the quickest recent sync was rejected on paper: on a core that stays full, every one waits.

**Cost.** Time that other processes keep the thread from its core still counts.

**Test.** `TestASyncsWaitForTheProcessorIsNotTheDisks`.
