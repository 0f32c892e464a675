# One stuck template kept all later volume from expiring

**Found by** an independent tester of the plan, from the code. It was reproduced on the plan alone.

**Cause.** [Dating by the ledger](lost-mempool-volume.md) waited for an amount's templates and all before them. One that the ledger never takes would have had every later request refused for good, once the limit was used.

**Fix.** An amount waits only for its own epoch's templates. While 64 epochs' amounts wait, later ones are joined to the last.

**Test.** `TestATemplateThatNeverConfirmsKeepsOnlyItsOwnVolume`. There is no cost.
