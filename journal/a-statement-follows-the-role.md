# A statement shows what its key may read

**Found by** an independent tester. The manual said that a requester's key gets only its own requests, even as a reader's or an approver's. Its statement names everyone's.

**Decision.** The statement stays as in 0.5.0, and the manual names the exception. It is the whole treasury's books, and each row has its requester. Narrowing it would take the ids from a bookkeeper who also requests, and the call has no parameter with which to ask for them.
