# A paused treasury slowed its key's other treasuries

**Found by** an independent tester, before a release. One treasury of ten was paused with about 6,300 requests waiting. Batches with items for all ten took 0.85 s or more, against 0.04 s under 0.5.0.

**Cause.** Such a batch [waits with the longest line](one-requester-held-up-others.md) among its treasuries. That counted a line which can't drain, and to which the batch can't add.

**Fix.** A paused or closed treasury has no line for this purpose. The tester's 60 batches take 2 s, as under 0.5.0.

**Cost.** A batch that is queued just before a resume is not held back.

**Test.** `TestABatchThatSpansTreasuriesWaitsWithTheLongLineThatItAddsTo`.
