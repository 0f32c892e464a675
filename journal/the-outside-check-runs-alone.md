# Tests with time limits get idle cores in CI

**How it showed.** `TestPromisesHoldUnderFaults` failed its limit of 10 s once: 192 requests waited up to 13.1 s. No other promise broke. The test ran beside the other cluster tests, the race detector and some unrelated loads, at a load average of about 370 on 32 cores.

**Where the time went.** An era ended while one signer was wiped and another was down. Signing the next era took 6 s, and beginning it 3 s more. That is the known slow end of an era beside slow disks, which is still open.

**Whether it was new.** The same test ran twice on this code and twice on release 0.7.0, on a quiet machine. The longest waits were 2.5 and 1.7 s, against 2.1 and 2.6 s.

**A wrong first step.** Only `test/promises` was moved to a stage of its own. In the next run about thirty other cluster tests reached their three-minute deadlines, each at another step, at a load average of 465. Four packages each ran 32 groups at once, beside the race detector.

**What changed.** The race detector, the cluster tests, the tests on Bitcoin, Python and S3, and `test/promises` each have their own stage. A package runs one cluster test for every four cores. All limits, workloads and seeds are as they were. That makes CI about twice as long.
