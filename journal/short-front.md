# Five signers waited after an upgrade from 0.1.0, and didn't say why

**Found by** an independent tester of the operators' tools. Two signers were at the front, two far behind, and one had lost its disk. Nothing was paid until a sixth started.

**Cause.** Release 0.1.0 signed nothing about its state, so a copy needs three holders' word ([excused parents](excused-parents.md)).

**No safe mend was found.** Both ideas were rejected on paper:

| idea | why not |
|---|---|
| Derive the state again from blocks | The holders have dropped those below their floor. |
| Let a signer with an empty disk believe two, since it is one of the two faults itself | It would then vouch as the third, and the laggards would follow. Two liars and one lost disk could install any state at five signers, and so have anything signed. |

**What changed.** Each waiting signer's health names those at the front, and asks for another that was level. The runbook says the same. `TestThreeSignersAtTheFrontBringLaggardsThroughAnUpgradeFromRules1` checks the words, and that a sixth ends the wait. The tester's script shows both on real processes, and still reports the stall. `TestTwoSignersAtTheFront...` is expected to fail.

**Cost.** None.

Five operators can now [vouch for the state](vouching-for-a-state.md).
