# Sweeps that no node takes blocked all later ones

**Found by** following a tester's lead about [addresses with no meaning](sweep-to-undefined-address.md).

**How it showed.** Plan 5 made eight sweeps to such an address. After the upgrade and a vote for a sound one, the remaining 2,000,000 satoshis still stayed.

**Cause.** Only eight sweeps may be on their way to the ledger, and those never arrive.

**Fix.** Plan 6 doesn't count them. Their own coins stay lost. It costs nothing.

**Test.** `TestSweepsToAnAddressWithNoMeaningHoldUpNoLaterOne`. It also caught my first version, which changed plan 5.
