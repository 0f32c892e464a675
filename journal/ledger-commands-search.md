# The ledger commands denied what was on the chain

**Found** by an independent tester of the Bitcoin back end. `ledger deposits` left out every address and treasury that a vote had added. `ledger transaction` showed treasury 1's payment as treasury 0's.

**Cause.** Their index had only the charter's range, unless an audit had widened it.

**Fix.** They exist to check signers, so they ask none. They search the named treasury past its last deposit, say how far, and take `--addresses`. A spend from beyond that gets no verdict.

**Cost.** They have an index of their own, so that an audit's doesn't count addresses that the group lacks. They list payments to addresses that the policy has yet to reach.

**Test.** `TestTheLedgerCommandsFindWhatVotesAdded`.
