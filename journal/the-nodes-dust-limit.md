# An output that the nodes called dust locked the funds

**Found by** a tester, on btcd with `minrelaytxfee` at 5 satoshis a vbyte (`controls/02`). A withdrawal of 1,000 was signed, every node rejected it, and it held the treasury's only coin.

**Cause.** The plan knew only the default dust limit, and btcd's rises with its floor. Change, sweeps and returns had the same mistake.

**Fix.** Under `dustFollowsNodes`, one bit of a member's quote says that its node's limit follows its floor. Each treasury's wallet takes the median as a scale, so every use of the limit follows at once: the least coin, reserves, forced change, and the last check of a template. A request below the limit is held. If the larger reserves no longer fit, the excess is held as [when the floor rises](one-request-too-many.md). The scale is stored with the treasury, because a sleeping one must have the same sums whether or not it was loaded anew.

| considered | why not |
|---|---|
| Count such a node as unfit | Groups that run that way today would stop at the upgrade, and the plan would still commit templates that nobody can cancel. |
| Scale the limit with the floor on any node | Core's floor rises with its mempool, and its dust limit doesn't. Small withdrawals would wait for nothing. |
| Force only larger change | The reserve would not cover it, so an admitted request could lack funds. |

**Not mended.** No call of Core's tells `dustrelayfee`. A signer could search for it with unsigned transactions, but that rests on the order of Core's checks, and Core was never run here. It keeps an expected failure. `Overhead`, which sizes a payout file, still goes by the default limit, so it can be a little low.

**Tests.** `TestARequestThatTheNodesCallDustHoldsUpNoOther`, `TestTwoMembersRaiseNoDustLimit`, `TestPlan7KnowsNoOtherDustLimit`, `TestOnlyBtcdsDustLimitRisesWithItsFloor`, and twelve new seeds of `TestRandomFloors`.
