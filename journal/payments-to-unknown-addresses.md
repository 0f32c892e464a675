# The ledger dropped payments to addresses that it didn't know

**Found by** an independent tester of the operator's tools, at 36f56d3.

**How it showed.** The runbook for a theft moves the funds before the successor has run. All 8,944,444 satoshis left the old address, and the new one held nothing. A sweep before the successor's `init` did the same, and both audits passed.

**Cause.** A node kept an output only if it had an account or a route for its address. The audit added up one address at a time, so money that left one and reached none balanced.

**Fix.** Every output to another P2WSH address goes to the outbox, in the write that confirms it. It gets a courier once the directory lists the address or a call names it. A folder of an older format has its outbox rebuilt from the history, so funds that were lost come back. The audit looks for each output to the successor, or to a treasury of the directory, in that address's own feed.

| option | verdict |
|---|---|
| A guard in `succession sweep` | It can't help the runbook for a theft, which moves the funds with a wallet. |
| An account for each payee at once | On paper only: about seven keys for each payment, and a courier or an account in memory for each address that is never heard of again |
| **The outbox keeps them until they are wanted** | Chosen: one key, and no memory |

**Tests.** `TestAnAddressThatWasPaidBeforeAnyoneKnewItCanSpend`, `TestCoinsFollowAnAddressToTheNodeThatItJoins` (both fail at 36f56d3), `TestAnOldFolderGivesBackWhatItLost` and `TestWhatLeftForATreasuryMustHaveArrived`. The tester's two cases pass on real processes.

**Cost.** A key and a value of about 80 bytes for each payment to a P2WSH address, until it is claimed. The format is now 3, and the first start reads all stored transactions. An audit needs the node of each treasury that was paid.

**Later.** The conversion could [repay a treasury that had left the directory](old-payments-given-twice.md).
