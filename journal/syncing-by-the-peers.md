# btcd's peers say whether it is syncing

**Found by** our own list of known issues. [The first test](syncing-nodes.md) went by the age of the tip. A btcd under a day behind passed for level, so an id could be refused for good. And a signer whose clock was a day fast signed nothing.

**Fix.** A node that has no `initialblockdownload` is asked for its peers. It lacks the blocks that half of them have, and is judged as if it had their headers. Only peers that it dialled count, if there are any. The tip's age goes by their clocks. Off regtest, a node with no peer is behind. Core is taken at its word.

| other sign, in btcd 0.26.2's source | why not |
|---|---|
| `getchaintips` | It shows headers, which no peer can forge. But it walks the whole index under a lock, and the adapter polls five times a second. |
| `getblocktemplate` | It fails unless the node is current, but that goes by the host's clock, and it builds a block. |
| The highest peer, or the one that it syncs from | One liar would stop the signer. |

**Cost.** One more call in each poll of btcd. Half of its dialled peers can stop its signer by lying. A btcd whose peers all trail by under a day still passes for level, as does one that falls behind on connections that stay up, since btcd renews a peer's height only from blocks that it gets.

**Tests.** `TestASyncingNodeIsBehind`, `TestALevelNodeIsNotTakenForASyncingOne`, and on btcd `TestANodeThatTrailsItsPeersCountsAsSyncing`.

## Two things that were looked at beside it

A payment that a node without `submitpackage` has evicted can't be mended here. Such a node judges the parent alone, and a dearer one would be a second signed template. `prioritisetransaction` would reach only that node's own mempool. `TestAnEvictedPaymentReturnsToANodeWithoutPackages` is expected to fail.

`TestReachingAHeightAgainListsNoMempool` was suspected of a race, if the scan could end before `Reach` read its first height. It can't: the poller starts only in `fresh`, after that read. A thousand runs under the race detector passed.
