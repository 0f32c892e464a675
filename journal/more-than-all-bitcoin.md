# A request whose outputs passed 21 million bitcoin was never paid

**Found by** an independent tester of the money's path, at 36f56d3.

**How it showed.** From two coins of 15 million, a request for 20 million stayed `committed`, and held up a later one.

**Cause.** The faucet gave an address up to 1,000 times the supply, but a transaction's outputs may add up to only one.

**Fix.** No address holds more than the supply, as on a real chain. The faucet refuses more. Another treasury's payment waits in its outbox until there is room. The plan is unchanged: to pay such a request it would first have to split coins, for a case that no chain has.

**Test.** `TestNoAddressHoldsMoreThanAllBitcoin`. The tester's case passes on real processes.

**Cost.** A test pool is limited to the supply. An address that an earlier release gave more keeps it, and can still meet the old stall: `TestATreasuryWithMoreThanAllBitcoinPlansValidTransactions` is expected to fail.
