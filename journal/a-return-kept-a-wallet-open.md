# A return that nobody could sign kept a wallet open

**Found by** a tester. Two of an old wallet's six holders were lost. `wallet close` advised sending its frozen deposit back, and the group planned a return that four could not sign. The wallet could then never close.

**Cause.** Payments keep off a stalled wallet's coins, and returns never asked.

**Fix.** Under plan 8 the vote is refused while the coin's wallet is stalled, and a coin whose turn comes then is frozen again. It can still be released, and written off.

**Test.** `TestNoFrozenDepositIsSentBackWhileItsWalletIsStalled`.
