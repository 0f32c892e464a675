# An id was refused for the funds that its own batch had taken

**Found by** the plan's own tests. It was the cost of [judging a batch during an outage](an-unfunded-request-held-up-its-batch.md).

**How it showed.** A treasury had 600,000 satoshis, and 500,000 more that it could not see. Of a batch for 1,000,000 and 400,000, the first was `undecided` and the second admitted. After the outage the first was refused for good.

**The order can't be kept.** During the outage, the group can't tell this from a first request that no deposit covers. It must hold up the second in both cases or in neither, and holding it up stops a treasury that has five signers and its own node.

**Fix,** in plan 6. The treasury remembers how much has overtaken such an id. If the request would pass with that sum back, it gets `short_of_funds` or `short_of_volume` in place of a refusal, so its id stays free. Every other id is refused as before.

| option | why not |
|---|---|
| A page for each id | Ids without a record could grow the state, and every checkpoint's list, without bound. |
| No refusals in that treasury for a while | It needs a timer, and changes other ids' answers. |

**Cost.** One more read for each refusal for funds or volume. A treasury keeps only about its last 16,000 overtaken ids, in 256 KiB at most. A request that was undecided for volume is not covered: a deposit could have saved it only some fees.

**Tests.** `TestARequestIsNotRefusedForWhatOvertookItInAnOutage`. `TestABatchKeepsItsOrderThroughAnOutageOfTheLedger` is still expected to fail.

## A second look

A new field of an item [turns out to be possible](two-copies-at-once.md), so a sender could say whether order matters. Neither default helps, and neither was built:

| default | why not |
|---|---|
| In order, unless an item says otherwise | Clients of 0.5.0 batch independent requests, so one unfunded request would again hold those up for a whole outage. |
| As now, unless an item says otherwise | It mends nothing for a sender who follows the present manual. |

Holding the batch would not keep the funds for its first request either, since any other batch may take them meanwhile.
