# An unfunded request held up its batch for a whole outage

**Found by** the outside check, in one run of five: "answered undecided with no cause".

**How it showed.** While a signer could not check the ledger, payable requests were `undecided`, because an unpayable one stood before them in their batch. Release 0.5.0 acknowledged them.

**Cause.** The fix of [a batch's order](batch-out-of-order.md) had them wait for that one's verdict, however long it took. It assumed that they could not have been paid meanwhile. That is wrong where another node of the ledger is down. The Go client also puts independent requests in one batch.

**Options.**

| option | why not |
|---|---|
| Teach the check that such a wait has a cause | It would excuse a treasury that pays nothing while five signers and its own node are up. |
| Let the sender say whether order matters | A batch's encoding is frozen. |
| Remember what overtook a request, and withhold the refusal | It needs stored state for ids that have no record. |

**Fix.** The others wait only within the call. Shortly before it would give up on the check, the signer orders the batch again, and such a look holds up nobody. So the first request is `undecided`, and the rest are judged. A request that waits for its coins still holds up the rest, since the group's own payments end that wait.

**Cost.** After an `undecided`, the same id is a new request, and comes behind the rest of its old batch. During such an outage, each batch with an unfunded request takes up to 4 s.

**Test.** `TestARequestThatAwaitsTheLedgerLeavesThoseBehindItAnAnswer`. The outside check is unchanged.
