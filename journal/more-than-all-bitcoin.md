# A request whose outputs passed 21 million bitcoin was never paid

**Found by** an independent tester of the money's path, at 36f56d3.

**How it showed.** From two coins of 15 million, a request for 20 million stayed `committed`, and held up a later one.

**Cause.** The faucet gave an address up to 1,000 times the supply, but a transaction's outputs may add up to only one.

**Fix.** No address holds more than the supply, as on a real chain. The faucet refuses more. Another treasury's payment waits in its outbox until there is room. The plan is unchanged: to pay such a request it would first have to split coins, for a case that no chain has.

**Test.** `TestNoAddressHoldsMoreThanAllBitcoin`. The tester's case passes on real processes.

**Cost.** A test pool is limited to the supply. An address that an earlier release gave more keeps it.

## Addresses that already held more

**How it showed.** A node of 0.3.0 gave an address three coins of 15 million, and was upgraded. On real processes, a request for 20 million stayed `committed`. So did its twins: requests for 14 and 13 million that shared a transaction, and a sweep.

**Wrong guess.** That the plan must split a coin first. A template is for ever, so that would not free a payment that is already stuck, and no reserve covers the split's fee.

**Fix.** The ledger no longer counts change towards the limit. Any address that a real chain can have is judged as before: its inputs are within the supply, and the check of the fee keeps the outputs below them. Under version 4, a request doesn't join a shared transaction that would pay more than the supply, and a treasury that holds more sweeps fewer coins at a time. Neither rule can apply to a treasury within the supply, and the golden histories are unchanged.

**Tests.** `TestAnAddressWithMoreThanAllBitcoinCanPay` and `TestATreasuryWithMoreThanAllBitcoinPlansValidTransactions`. The second was the expected failure. It now checks the ledger's new rule, and also covers sharing, consolidation and sweeps. All three cases pass on real processes. A payment that signers of 0.3.0 had committed confirms once the node alone is upgraded, and the audit passes.

**Cost.** The simulated ledger accepts a transaction that Bitcoin would not, from an address that Bitcoin can't have. A successor still has room for only the supply, so the rest of a sweep waits in the outbox until it has spent some.

**Left.** Versions 1 to 3 must derive what they did, so their shared payments and sweeps can still pass the limit: `TestRules3SweepMoreThanAllBitcoinInValidTransactions` is expected to fail. By reasoning alone, a consolidation or forced change could still pass it by a few thousand satoshis, if the treasury has a single coin that close to the supply.
