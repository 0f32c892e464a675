# One stuck template kept all later volume from expiring

**Found by** an independent tester of the plan, from the code. It was reproduced on the plan alone.

**Cause.** [Dating by the ledger](lost-mempool-volume.md) waited for an amount's templates and all before them. One that the ledger never takes would have had every later request refused for good, once the limit was used.

**Fix.** An amount waits only for its own epoch's templates.

Only 64 amounts can wait. Later ones were all joined to the last, and another tester saw that hold volume for most of a second confirmation time. Now the two smallest neighbours in the newer half are joined: `TestAnAmountDoesNotWaitForMuchLaterOnesToConfirm`.

**Test.** `TestATemplateThatNeverConfirmsKeepsOnlyItsOwnVolume`. There is no cost.
