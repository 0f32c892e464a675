# Giving up on gaps lost requests, and paid an id twice

**Found by** independent testers of the order and of the disks, in three ways.

| trigger | result |
|---|---|
| Three signers lose the same round from their logs, while two peers are cut off | All three signed it again with other references. One quorum committed a slot that another skipped, and the ledger paid one id twice. |
| One signer loses the tail of its log, beside two old disks and two signers that had been away | It matched four peers that were all behind, and acknowledged requests became `unknown`. |
| The same after a power loss, with ten requests | All ten were lost. |

**Cause.** The [rule of 7b7bbe3](log-gaps.md#giving-up-on-gaps). After 3 s without progress a signer dropped the bounds on its gaps, and levelled as an empty disk does. That is a fault, and nothing limited how many chose to be one.

**Fix.** The rule is gone, and the signer waits.

| other way | why not |
|---|---|
| Give up only within one round of the bound | The tester tried it. It mends the second and third cases, and not the first. |
| Let each peer back one such signer at a time | On paper. One such signer beside two liars is still three faults. |

A restored block of the signer's own that waits for its parents still counts as signed. Mending that alone would have let more signers give up.

**Tests.** `TestThreeSignersThatLostOneRoundDoNotSignItAgain` and `TestASignerWithGapsWaitsForThePeersThatKnowMore` both fail with the rule, on an honest signer's twin. The models never had the rule: they took such a signer for one of the tolerated faults, which was the mistake. `give-up-on-gaps` now plants it in `forget.pml`, and Spin finds too many equivocators.

**Cost.** No speed. Five signers wait for a sixth if one of them lacks a block that none of the five holds. [Second copies](second-copies.md) make that rare. The simulation's progress check still demands that one such signer gets through, so a seed that reaches this fails.
