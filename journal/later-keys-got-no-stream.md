# Past 8,192 streams, a key with none was turned away

**Found by** an independent tester of the clients, before a release. Of 2,100 treasuries with a key and four streams each, about 50 got none.

**Cause.** [The bound on streams' memory](memory-of-streams.md) counted every key's first streams against one total.

**Fix.** Each key's first four are outside that total.

**Cost.** The bound now grows with the keys that the operators list.

**Test.** `TestEachOfManyKeysGetsFourStreams`.
