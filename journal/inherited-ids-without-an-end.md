# An inherited unpaid id could be neither paid nor cancelled

**Found by** a comparison of the documents' promises.

**How it showed.** Only `refused` allows a refund or a new id. An id that a salvage, or a close before plan 6, handed over as unpaid stayed `received`, and its cancel got `too_late`.

**Cause.** One rule served two groups. The closed group must not change its records, since its handover is final. The successor had no such reason.

**Fix.** Under plan 6 a successor cancels such an id, for its requester or on a vote, unless the id is ambiguous or the successor has closed in turn. Until its first resume, the old group's payment may still be mined, so the answer is `paused`, which is not final. A folder from before such a cancel can still check a later salvage.

We did not cancel them all at the resume. Back ends were told to send them under new ids, and one that refunds on `refused` would then pay twice.

**Cost.** The requester must ask. The closed group itself still answers `received`.

**Tests.** `TestAnUnpaidIDCanBeCancelledAtAResumedSuccessor` and `test/cli/salvage-of-many.txtar`.
