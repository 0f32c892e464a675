# A stream of everyone's events narrowed in silence

**Found by** an independent tester of the clients. A key that was a requester's and an approver's followed `requester=*` for all treasuries. While a policy lacked its second role, the cursor passed over others' payments.

**Cause.** The stream checked only that each treasury still listed the key in some role.

**Fix.** It ends with `conflict` while any treasury lists the key only as a requester, unless `without` names that. Ending it only at the change would miss a reader who reconnects, and the state doesn't record former readers.

**Cost.** A key that reads in only some of its treasuries must name the others.

**Test.** `TestAReaderAsksForEveryonesOnlyWhereItReads`.
