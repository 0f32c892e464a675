# A payment that filled the volume limit got no child

**Found by** a tester, on btcd (`leads/13`). A payment took 99% of the limit, and fees rose. Ten blocks and ten windows later it had no child, and every request got `short_of_volume`.

**Cause.** A child needed room in the limit, and the stuck payment counts until it is confirmed.

**Fix.** Under `childrenPassLimit`, the group's own children may pass the limit by one `child_fee_budget` in any window, if they pay just the market's rate. A higher bid needs room as before. Their fees still count against later requests. A bump needs room as before, so a stolen key decides on nothing past the limit: such a child takes blocks that pass the payment over, and a median estimate above what it pays.

A fan-out took a backlog that exceeds the room for one that a lowered limit had left, and then ignored the limit. A child can now cause that state, so plan 8 goes only by the flag that a lowered limit sets.

| considered | why not |
|---|---|
| Set a child's fee aside at admission | That is about 290,000 satoshis for each payment at the default `max_fee_rate`, in every window and for a rare case. |
| Bound them only by the budget for 144 blocks | That was the first fix. A review found that a window of a week could then be passed by seven budgets (`TestChildrenPassTheVolumeLimitByOneBudgetAtMost`). |
| Pass the limit only if no wait could make room | The payment could wait a whole window, often a day. In a busy treasury new requests are admitted first, and take each room that comes. |

**Cost.** The limit can be passed by children's fees, which the manual states. Three checks held those fees to the limit, and now leave them out: those of the simulation and of `TestAllFeaturesAtOnce` under plan 8, and `TestRandomHistoriesOnBitcoin`, which bounds them by their budget. The simulation holds all together to the limit plus one budget. It can't tell a bump's child from the group's, so only the two tests here check that a bump stays within the limit.

**Test.** `TestAStuckPaymentThatFillsTheVolumeLimitGetsAChild`, under both plans. It also checks that a bump is refused, and that the fee counts.
