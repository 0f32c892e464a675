# `ledger deposits` listed change

**Found by** our own list of known issues.

**Cause.** Change from an unsearched coin widens the search. With `--addresses`, a search that reached its bound ended in silence, though that change proved the count too low.

**Fix.** It fails then, and asks for a higher count. Leaving the output out was the other option, but a payment can have two outputs of change, and the list would still lack the spent deposit.

**Cost.** None for a right count. A stranger can't cause the refusal, since it takes a spend by the group's keys.

**Test.** `TestChangeIsListedAsNoDepositWhenTooFewAddressesAreGiven`.
