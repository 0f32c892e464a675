# Signers were ready in a halted group

**Found by** the simulation, and a review of its case.

| how it showed | cause | fix |
|---|---|---|
| A signer that never saw a lost payment said `ready` while the others had halted. | It heeded halted peers only while levelling or stalled, and an idle group never stalls. | Three halted peers always count. They leave no quorum, and one is honest. |
| After a restart with the ledger down, a halted group answered reads again. | A halt on another history isn't stored, and a signer serves without the ledger after a second. | The disk notes any halt. Until a ledger is vetted again, the signer serves nobody. |

**Cost.** One write of the superblock at a halt, and one at its end.

**Tests.** `TestASignerIsNotReadyOnceItsGroupHasHalted` and `TestAHaltedGroupAnswersNothingAfterARestartWithoutTheLedger`.
