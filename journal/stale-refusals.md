# Final refusals after a confirmed top-up

**Found by** an independent tester of the plan, with the signers 150 ms from the ledger. There were two forms.

| how it showed | cause | fix, in version 4 |
|---|---|---|
| A request was `undecided` while the ledger was down. Sent again after a top-up, it was refused for funds. | The plan knew a batch by its content, so the new call passed for the old one's second look. | A block names the first look of each call that it repeats. Any other batch is a first look. |
| A request was refused for volume, though a large coin that made it fit was confirmed. | Fees count towards the volume, and depend on the coins. The refusal awaited only the clocks. | It awaits the ledger too, unless the amount alone is over what the limit leaves. |

The plan takes the later of the block's word and its own sighting, so a liar gains nothing by naming an early epoch. The word is a span of template numbers that will never exist. A new field would have let one liar make a block that only the upgraded signers can read.

**Tests.** `TestANewCallIsNotJudgedByTheViewsOfAnOldOne` and `TestNoRefusalForVolumeRestsOnOldCoins`.

**Cost.** A retry no longer finishes an earlier call's check. So a call now waits up to 4.5 s for a slow ledger, where it waited 1 s, and its batch's other answers wait with it. While a signer of 0.3.0 holds the plan at version 3, both faults remain.

## The rule in plan 5

For `undecided`, the treasury notes the epoch in which it saw the batch. When the same signer orders that batch again for the same call, a request that still doesn't fit is refused:

| for | once |
|---|---|
| funds | Five signers have asked the ledger since that epoch for a head that covers [every confirmed payment to the treasury](../docs/ledger.md#several-nodes), and the treasury has applied the ledger up to those heads. |
| volume | That epoch is committed, and by three voters' clocks the amounts in the request's way are still in the window. If only the fees take it past the limit, the check for funds is needed too, since a larger coin would lower them. |

A new call begins afresh. A signer waits up to 4.5 s for a slow ledger's answers, so one that takes longer leaves such requests `undecided`.
