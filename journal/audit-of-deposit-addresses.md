# The audit passed a payment that never reached a deposit address

**Found by** our own list of known issues. With two ledger nodes that didn't know each other, a payment to the other group's deposit address never arrived, and `audit` passed.

**Cause.** It checked only addresses that it could name from the directory.

**Fix.** It asks each of the directory's nodes which of its P2WSH payees that node watches, about a thousand at a time, and looks for those payments in their groups' feeds. Deriving every listed group's addresses instead would need each one's policies.

A node that is down or of 0.5.0 gets a line `unchecked`, and fails no audit. Otherwise one node's outage would end the audits of a whole fleet.

**Cost.** Those calls, and a read of each such payee's feed.

**Tests.** `TestWhatLeftForAnotherGroupsDepositAddressMustHaveArrived` and `TestANodeSaysWhoseAWatchedAddressIs`. With real processes, the case above now gives `lost_funds`.
