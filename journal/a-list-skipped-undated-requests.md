# A list with `since` skipped requests that had no time yet

**Found by** an independent tester's recorded load on Bitcoin. Release 0.5.0 has it too. While four backups were out for 1.5 s, a list since the present second had no rows. Its `next` lay past requests that the same query listed a moment later.

**Cause.** For a time after the books' own, `Before` counted all requests as earlier. But those that await the votes on their epoch get a later time.

**Fix.** Such a list waits until the requests from before the call are dated, and fails if the order stands still, as other lists do. Its `next` stops at the last dated request.

**Test.** `TestAListSinceATimeSkipsNoRequestThatHasNoneYet`.
