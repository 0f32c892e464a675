# A closing gave up deposits that the nodes knew of

**Found by** four testers. `wallet close 0` with no write-off passed, and a deposit from before the vote was never credited. It was a coinbase 36 blocks deep, a deposit within the simulated ledger's delay, or one that had been seen before its address was watched. In a fifth case `ledger deposits` showed a lost deposit like a credited one.

**Cause.** Only the voter's command counted deposits on their way, by a list that had no coinbases, never looked again at a transaction, and was empty on the simulated ledger. It only warned if the list was cut short. `ledger deposits` marked by a height at which the plan didn't close.

**Fix.** The signers check it themselves, at [one closing point](one-closing-point.md). The list has immature coinbases, and transactions with unwatched outputs are read again when the watch grows. A full list refuses the vote. `cameTooLate` is gone.

**Tests.** `TestAClosingGivesUpNoDepositThatTheLedgerHadBeforeItsVote`, `TestATrickleOfDepositsCannotPutAClosingOff`, `TestWhatWasSetAsideIsReceivedAfterARepeal`, `TestACoinbaseIsOnItsWayUntilItMatures` and `TestADepositThatWasSeenBeforeItsAddressWasWatchedIsOnItsWay`. Every closing in the simulation is held to its sum by `checkGivenUp`.
