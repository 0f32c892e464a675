# A successor could be resumed while its unpaid ids could still be paid

**Found by** our own review of the salvage.

**Cause.** The runbook has unpaid ids sent again under new ones, once `succession check` has passed. Until the old coins are gone, a signed transaction can still pay the old id. Only the order of the steps kept the two apart.

**Fix.** Until a successor has paid a request of its own, `resume` reads the ids that it inherited as unpaid, and asks the ledger. It refuses while the old address has a transaction in the mempool or enough to pay the smallest, if the node doesn't know that address, or if a payment with no id fits one of them.

A mark that `check` leaves behind was rejected: the two commands run in different folders, new operators have no old one, and the mark could be stale.

**Tests.** `TestASuccessorWaitsUntilItsUnpaidIDsCannotBePaid` and `test/cli/halted.txtar`.

**Cost.** A charter doesn't show whether its predecessor closed or halted. So an orderly succession with held requests also waits for the sweep, and needs `--unpaid-is-final` if more dust stays behind than one of them asks for. Any resume of a successor reads a page of statuses, so it needs that flag while the ledger is out of reach. The signers don't enforce this, and an earlier release's `resume` doesn't ask.
