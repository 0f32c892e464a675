# A stream of everyone's events narrowed in silence

**Found by** an independent tester of the clients. A key that was a requester's and an approver's followed `requester=*` for all treasuries. While a policy lacked its second role, the cursor passed over others' payments.

**Cause.** The stream checked only that each treasury still listed the key in some role.

**Fix.** It ends with `conflict` while any treasury lists the key only as a requester, unless `without` names that. Ending it only at the change would miss a reader who reconnects, and the state doesn't record former readers.

**Cost.** A key that reads in only some of its treasuries must name the others.

**Test.** `TestAReaderAsksForEveryonesOnlyWhereItReads`.

**Still open.** A second tester showed that a reader who names no requester gets everyone's events, and only its own once its key is a requester's too. No error marks the change (`TestAReadersStreamDoesNotNarrowInSilence`).

| option, on paper | why not |
|---|---|
| End open streams with a final error | Clients reconnect before enough signers have said so, and a restart misses it too. |
| Have clients ask for `*` while the key has no name | A back end that then becomes a requester would take others' ids for its own. |
| Have clients always give the digest of their listings | It is the one to try. It needs a read before each stream, exists only for all treasuries at once, and ends a stream at each new treasury. |
