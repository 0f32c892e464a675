# A proxy refused every pack

**Found by** a tester, with nginx's default limit of 1 MiB before the bucket, and 400,000 coins. No signer could save its state.

**Cause.** A pack took parts until it was past 1 MiB, so a full one was always over that limit. A 413 halved only the log's entries.

**Fix.** A pack takes a part only if that fits, so nginx's default refuses none. After a refusal, later packs have half the refused size. A pack of one part changes nothing, or one large segment would shrink all packs for no gain.

The catalog had the same fault: it has about 40 bytes for each part, in one object. Splitting it would need a format that release 0.7.0 can't read. So a store that refuses it gets each segment as an object of its own, as before plan 7.

**Cost.** Full packs are a little smaller. A signer forgets the limit at a restart, and fails a few saves to learn it again.

**Tests.** `TestPacksAreHalvedUntilTheStoreTakesThem` and `TestASegmentThatIsTooLargeAloneLeavesOthersPacked`.
