# `ledger deposits` listed change as deposits

**Found by** an independent tester on btcd.

**How it showed.** Treasury 1 paid from a deposit at address 500. `ledger deposits --treasury NAME.all` missed that deposit, and listed the payment's change with the origin `outside`.

**Cause.** The ledger commands and the salvage each had a search for a group's addresses. The commands' looked only 100 addresses into a further treasury, even one that was plainly in use. The index can't tell a payment's change unless it watches the input.

**Fix.** `chain.Search` serves both. The treasuries that have had a coin share a million spare addresses, up to 10,000 each. The share is now computed in every pass, and the spare treasuries double, so a search that discovers thousands stays within that budget.

**Cost.** More addresses are derived, and the commands' cache is built anew once. Change of a payment from beyond the search still shows as a deposit; `--addresses` reaches it.

**Test.** `TestTheLedgerCommandsFindWhatVotesAdded`.
