# A deposit was claimed before it was shown

**Found by** an independent stress test. On a ledger with `--delay 3s`, twenty customers paid addresses just above the policy's `addresses`, and the operators raised that while the payments waited. The ledger confirmed all twenty, and the treasury got none. No restart or further raise brought them, a withdrawal that they covered was refused for good, and `audit` passed. Release 0.5.0 did the same.

**Cause.** A payment to an address that nobody watches goes into an account of its own, a *stray*. The node logs the address when that account's first block is durable, which is up to 200 ms before the block is shown. The group's collector read the log at once and claimed the address. The keeper looked at the shown totals, saw no entry, and answered that it had nothing. Both of the collector's positions had then passed the address, so nothing asked again.

## The fix

The keeper now asks whether a block has been *made*. If none has, the first one will log the address. If one has, the claim waits until it is shown. `retire` asserts that an idle account has shown all its blocks.

| option | outcome |
|---|---|
| Drop the early answer, and let `retire` judge every claim | The tester's patch, which passed the script. Each claimed address would then stop the writer, and any caller that follows an empty address would hold up the claim. |
| Log the address only when its block is shown | On paper. That takes a second write, and a crash between the two loses the coin in the same way. |

## Coins that are stranded already

Each start puts every stray in the log again, and deletes the entries that the last start made. So a node mends itself, whichever release the group's node runs, and the log doesn't grow with restarts.

| option | outcome |
|---|---|
| Reset the collectors' positions at each start | On paper. Up to 250 million addresses would be asked about at every node, and refusals for funds wait for that. A node that is upgraded later than the group's would not be asked again. |
| Do it once, in a new format | On paper. Nodes could not go back to 0.6.0, and the audit's finding would have no remedy. |

With real processes, a node of 0.6.0 stranded 20 of 20 deposits. The new program was started on its folder, and all 20 arrived with no restart of a signer.

## The audit

The audit compared only what the group had *sent* with its payees' feeds, so it could not miss a coin from the faucet or a stranger. It now lists each node's strays, asks the group's node which of them it watches, and demands their coins in the feed once that has settled. It uses neither the log nor the collectors' positions, since those were at fault. Listing first and settling afterwards means that a coin on its way is never reported.

A node of 0.6.0 can't list its strays, so the audit names it as `unchecked`. Its calls between nodes could have shown the addresses, but only on loopback, without amounts, and with a race against a block that is written but not yet synced.

**Tests.** `TestADepositArrivesIfItsAddressIsWatchedDuringTheDelay` got 0 of 8 deposits without the fix. Also `TestAStartBringsBackCoinsThatTheCollectorsHavePassed`, `TestManyStraysAreListedAndNoStartGrowsTheLog` and `TestACoinAtAWatchedAddressMustBeInTheFeed`.
