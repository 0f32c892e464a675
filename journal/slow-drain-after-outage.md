# After an outage, Go's batches left one at a time

**Found by** an independent tester who recorded the clients' calls. Three signers were down for 8 s under load. Afterwards about 95 batches left each second. Unbatched calls ended up to 15 s after the group paid again. By default the crawl took 4 s, but the gauge took it for the group's speed, and up to 1,852 calls with a minute to spare got `overloaded`.

**Cause.** Batches whose tries have failed wait in a line, and only the first may pick a signer. The next learnt that it was first only at its poll, each 20 ms.

**Fix.** A batch that leaves the front wakes the next. With [the estimate's fix](false-overloaded.md), none of 15,050 calls was shed, nor of 30,567 through two outages. The last unbatched call ended 3.1 s after the group paid again. It costs nothing.

**Test.** `TestBatchesThatWaitedOutAnOutageLeaveTogether`.
