# Stolen keys can keep a successor paused

**Found by** an independent tester of the operator's tools, on btcd. All funds had moved, and no id was unpaid. A wallet with the old keys then spent late deposits of 1,000 satoshis. `resume` refused while each was unconfirmed, and then demanded new checks.

**Cause.** Any spend that pays someone else outdates the checks.

**Not fixed.** These were weighed on paper.

| option | why not |
|---|---|
| Pass over a spend of a coin from after the checks | That spend is the only sign of [a group that runs again](ending-a-salvaged-group.md), or of a wallet that pays an unpaid id. The successor would pay again. |
| Pass over it only if it has no tag, and no id is unpaid | A thief can imitate a tag. And a wallet can pay an id that no records have. |
| A flag that skips the check | Operators can't tell the two cases apart either. |

So the resume waits. `TestTheTheftOfALaterDepositHoldsUpNoSuccessor` is expected to fail.
