# Old records never came over a slow link

**Found by** an independent tester of backups. At 5 Mbit/s a signer received 62 MB for an archive of 6 MB, and still lacked 11 segments.

**Cause.** Another peer was asked every 300 ms, whatever the size. Six copies shared the link, all came after the recall's 3 s, and all were dropped.

**Fix.** Once a peer has given a segment, the hedge allows for the time that the bytes need at the best such peer's speed. A late segment that is still lacking is kept. Refills keep their deadline, or one segment that nobody has would hold up the others.

**Tests.** `TestASlowLinkCarriesASegmentOnce` and `TestASegmentThatComesAfterItsRecallHasFailedIsKept`.
