# A salvage made a frozen coin spendable

**Found by** an independent tester.

**How it showed.** A successor's treasury 1 dropped `screen_deposits`, and then froze a late move's coin, as it should. That group was salvaged in turn. The move listed the coin as uncleared, but it arrived spendable, and paid a withdrawal with no release.

**Cause.** A further treasury's heir begins with its last policy, which no longer screened. Only after a close did the move ask whether the heir would freeze a coin.

**Fix.** It asks after a salvage too, and sends such a coin to treasury 0. Any signer that finds the coin uncleared accepts that route.

**Test.** `TestAFrozenCoinOfATreasuryThatNoLongerScreensMovesToTreasury0`.
