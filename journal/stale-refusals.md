# Final refusals after a confirmed top-up

**Found by** an independent tester of the plan, with the signers 150 ms from the ledger. There were two forms.

| how it showed | cause | fix, in version 4 |
|---|---|---|
| A request was `undecided` while the ledger was down. Sent again after a top-up, it was refused for funds. | The plan knew a batch by its content, so the new call passed for the old one's second look. | A block names the first look of each call that it repeats. Any other batch is a first look. |
| A request was refused for volume, though a large coin that made it fit was confirmed. | Fees count towards the volume, and depend on the coins. The refusal awaited only the clocks. | It awaits the ledger too, unless the amount alone is over what the limit leaves. |

The plan takes the later of the block's word and its own sighting, so a liar gains nothing by naming an early epoch. The word is a span of template numbers that will never exist. A new field would have let one liar make a block that only the upgraded signers can read.

**Tests.** `TestANewCallIsNotJudgedByTheViewsOfAnOldOne` and `TestNoRefusalForVolumeRestsOnOldCoins`.

**Cost.** A retry no longer finishes an earlier call's check. So a call now waits up to 4.5 s for a slow ledger, where it waited 1 s, and its batch's other answers wait with it. While a signer of 0.3.0 holds the plan at version 3, both faults remain.
