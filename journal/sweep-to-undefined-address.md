# A sweep to an address with no meaning

**Found by** an independent tester of the Bitcoin adapter.

**How it showed.** A treasury was retired to an address of witness version 2. btcd never took the sweep, and a second vote couldn't free its coins.

**Cause.** Only withdrawals were checked for such addresses.

**Fix.** Plan 6 refuses the vote, by the rule that withdrawals have. If plan 5 took one, it plans no further sweep to that address. The check is an objection and not part of a change's validity, so signers of two releases agree on blocks.

**Not mended.** A sweep that plan 5 has committed keeps its coins, since no coin may be in two templates.

**Test.** `TestNoVoteSweepsToAnAddressWithNoMeaning`.
