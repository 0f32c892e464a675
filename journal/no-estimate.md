# No estimate is not a rate of 1

**Found by** an independent tester, on a stand-in for Bitcoin Core. Four nodes had no estimate, three said 60, and mempools took nothing below 20. The group signed at 1. In another case the floor rose from 5 to 30 between two blocks, and a payment with its child cost 23,625 satoshis in place of 8,340.

**Causes.** The adapter gave 1 for no estimate, and the plan took the median. Nothing read the floor. The rate was read once a block.

These options were weighed on paper, and only the last was built.

| a node without an estimate reports | why not |
|---|---|
| 0 | The plan then knows no floor. And peers take 0 to mean that a signer has no ledger, so health would blame it. |
| Its floor, as if that were an estimate | Four floors of 1 outvote three estimates of 60, as before. |
| The group's present rate, or its floor if that is higher | Four such echoes freeze the rate, whatever three real estimates do. |
| Its floor only while that is above the group's rate | The rate swings between the floor and lower estimates, and an idle group never rests. |
| Its floor, in a new field | Release 0.6.0 would refuse the block during an upgrade. |
| Its floor, as a negative rate | Chosen. Plans 5 and 6 already take that for unknown, and 0.6.0 doesn't take it for 0. |

Plan 7 takes the median of the estimates as before. It then raises that to the median of what each node is known to take: its estimate, or else its floor. While all have an estimate the two are equal. Two liars can't raise it past an honest node's word.

Signers ask every two seconds. Both of the tester's cases now pay the market's rate: 60, and 8,340 satoshis.

**Rounding.** Rates are whole satoshis, and were rounded up, so an estimate of 1.01 paid 2. An estimate may now lose 0.05, if the floor is known and allows it. Rounding to the nearest would pay 1 for 1.49, and a child comes only once fees rise.

**What remained.** A rate that a floor had raised never fell again with fewer than three estimates, and the policy or the funds could keep a payment below the floor. [Waiting below the floor](waiting-below-the-floor.md) mends both, and replaces the estimates that stood in for floors.

**Tests.** `TestWhatANodeSaysOfFees`, `TestFeesAreFollowedBetweenBlocks`, `TestAnEstimateThatHangsHoldsUpNoBlock`, `TestNodesWithoutAnEstimateCountOnlyByTheirFloors`, and in the simulation `TestNodesWithoutAnEstimateSetAFloorAndAreNotBlamed`.
