# Waiting below the floor

**The problem.** [The first change](no-estimate.md) only raised the market's rate to the nodes' floor. Three things could still keep a template below it: the policy's `max_fee_rate`, a request's own bound on fees, and funds or volume that admitted requests had claimed at an older rate. Such a request then had its one transaction, which no node took. And since the floor was folded into the stored rate, that never fell again while fewer than three nodes had an estimate. Both were known from reading the code.

Options were weighed on paper. Only the chosen ones were built.

## How a floor travels

The plan needs the floors of nodes that do have an estimate. An estimate can't stand in: it is often many times the floor, and `max_fee_rate` would then stop payments that nodes take.

| option | verdict |
|---|---|
| A new field | No. Release 0.6.0 refuses the block, so a liar could split a group that is upgrading. |
| A false span of templates, as for uptime | No. The follower would need a second notion of "the order has not heard this yet". |
| Both in the one negative number | Chosen. A change of the floor is then news like any change of the rate, and wakes an idle group. Plan 6 takes a negative number for no estimate, so a node with one adds its floor only under plan 7. |

That 0.6.0 reads such blocks had only been read in its source. Now one test plays them through the codec and plan 6, and hashes the bytes, votes and stored pages. The same file, run in the source of 0.6.0, gave the same hash.

## Where it is kept

The floor could be derived in each epoch from what members last said. But signers that restart say nothing until they reach their nodes, so it would drop to 0 and release all that waits. It has its own page, and moves by the same median as the estimate. The rate is the higher of the two, so it falls with the floor.

## How work waits

| case | option | verdict |
|---|---|---|
| The treasury's rate is too low | Hold each request | No. All wait for one cause, and would lose what is set aside for them. |
| | Plan nothing, as in a pause | Chosen. A backlog that can't bear the market's rate but can bear the floor now gets the floor. |
| One request's bound is too low | Leave it first in its line | No. One small request would stop the treasury. |
| | The held line for fees | No. Each hold makes that line be reviewed, and release and planning judge coins a little differently. A request could go round for ever, and the group never rest. |
| | A held line of its own | Chosen. Only a lower floor, a ledger entry or a vote has it reviewed. New requests and upkeep leave it its funds. |

Every template passes an assertion that it pays the floor.

## What it costs

I had not expected `TestEveryPaymentConfirmsDuringASpike` to fail. In two of its cases, 8 and 9 of 30 small requests get their coins only once the floor has gone from 1 to 100. They used to be signed far below it, and then got in with a child, whose fee is outside a request's bound. Now they wait out the spike, or a vote for a higher `max_fee_percent`. Signing them rests on `submitpackage`, on the children's budget and on room in the cluster, and can't be taken back. Raising their bound by itself would break the promise that it is fixed. Those cases now send amounts whose bound covers the floor, and `TestPaymentsWhoseBoundIsBelowTheFloorWaitOutASpike` has the small ones.

## What remains

- If the funds cover only some admitted requests at the floor, all wait. Paying some would take what is set aside for the others.
- A floor can rise between planning and submission. A child then lifts the payment.

**Tests.** `TestWorkBelowTheFloorWaitsUnsigned`, `TestRandomFloors`, `TestTwoHighFloorsStopNoPayment`, `TestARateThatAFloorRaisedFallsWithIt`, `TestPlan6TakesQuotesAsRelease060Did`, and in the simulation `TestAnIdleGroupPaysOnceTheFloorFalls`.
