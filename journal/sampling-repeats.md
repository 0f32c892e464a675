# One liar held a requester to a large batch a second

**Found by** the work on [replays in transit](replays-in-transit.md), which left it open.

**Cause.** A requester's old batches in a liar's blocks counted as requests in transit, and so took all its room. Each large batch went only after a second.

**Fix.** A signer looks up one id in 64 of each block that it accepts. A recorded one takes 64 off the count. The block's hash picks the sample, so a requester can't hide new requests behind old ids. The plan is unchanged. On simulated links of 10 ms, a full batch beside such a liar takes 0.22 s, against 1.14.

**Cost.** One more look-up for 64 requests. It was not timed.

**What is left.** By the code, a liar can do the same with batches that record nothing, such as those of invalid items, if the requester has signed any.

**Test.** `TestALiarThatRepeatsOldBatchesDoesNotSlowTheirRequester`.
