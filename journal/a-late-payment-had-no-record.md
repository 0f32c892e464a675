# A payment to a closed wallet left only a sum

**Found by** a reviewer, and by a tester who could not tell which customer to repay.

**Cause.** `noteUncredited` added the amount to a total, and forgot the coin. No check went from the ledger's coins to the group's records, so both audits passed.

**Fix.** Under plan 8 each has a record, numbered across the group, and an event of its own kind. A stream has those events only if it asks, and their fields are not a deposit's, so no older back end meets one. Earlier payments can't be given records, since the plan no longer has them. `ledger deposits` finds them as the latest deposits to closed wallets that none of the group's lists has.

**Tests.** `auditPlaces` in the simulation finds each deposit of the ledger in exactly one list. Also `TestATrickleOfDepositsCannotPutAClosingOff`, `TestLatePaymentsAreListedAndPostedOnlyOnRequest` and `close-wallet.txtar`.
