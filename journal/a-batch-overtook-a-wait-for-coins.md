# A batch overtook an item that waited for coins

**Found by** an independent tester of plan 6. The second item of a batch was refused for volume, which the eight behind it had taken.

**Cause.** The first fix of a batch's order covered items that are undecided for the ledger or the clocks, and missed those that wait for coins.

**Fix.** Those hold up the rest of their treasury's items too.

**Cost.** On Bitcoin that wait can last until the next block.

**Test.** `TestABatchIsJudgedInOrderThoughAnItemAwaitsCoins`.
