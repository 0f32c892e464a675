# A removed key saw a later transaction

Found by an independent tester of clients' records. A submission with `wait=confirmed` outlived its key's removal, and got a txid that was planned afterwards.

**Cause.** Only reads checked their key again before they answered.

**Fix.** After the wait, an item whose treasury no longer lists the key keeps its acknowledgement. An error would hide that the request stands. The test is `TestASubmissionThatOutlivesItsKeyShowsOnlyTheAcknowledgement`. A submission that waits copies its answers once.
