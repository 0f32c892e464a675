# A test of the listener timed the processor

**Found by** CI, under the race detector: `TestSilentConnectionsKeepNoNewcomerWaiting` took 201.4 ms against its limit of 200. Fifteen runs on one core of another machine passed.

**Cause.** The test was wrong. It had been an expected failure, for which a limit on elapsed time is sound, since a slow machine only makes it fail more surely. Once the bug was mended, the same limit covered up to 100 ms of deliberate waiting, and also the work of accepting and closing 2,000 sockets.

**Options.** A higher limit would pass the old bug, which waits 248 ms. A hook that counts the listener's sleeps would put a test's needs into the product.

**Fix.** The backlog ages for 150 ms, and the listener then runs on the false clock of `testing/synctest`, where it must not wait at all. That allows less waiting than before, and no longer bounds the processor's time. With the listener's patience made endless, the test fails each time.
