# btcd's peers say whether it is syncing

**Found by** our own list of known issues. [The first test](syncing-nodes.md) went by the age of the tip. A btcd under a day behind passed for level, so an id could be refused for good. And a signer whose clock was a day fast signed nothing.

**Fix.** A node that has no `initialblockdownload` is asked for its peers. While it lacks blocks that half of them have, refusals for funds and commands wait. Only peers that it dialled count, if there are any. The tip's age goes by their clocks. Off regtest, a node with no peer is behind. Core was taken at its word, [until that proved wrong](core-as-documented.md).

| other sign, in btcd 0.26.2's source | why not |
|---|---|
| `getchaintips` | It shows headers, which no peer can forge. But it walks the whole index under a lock, and the adapter polls five times a second. |
| `getblocktemplate` | It fails unless the node is current, but that goes by the host's clock, and it builds a block. |
| The highest peer, or the one that it syncs from | One liar would stop the signer. |

My first version also stopped the signer at three such blocks. An audit then gave up on a node that had just rejoined, and its test failed now and then. An independent tester also showed that btcd never lowers a peer's height, so a chain that got shorter stopped payments. A height now counts only if no branch that the node has left explains it.

**Cost.** One more call in each poll of btcd, and two while it trails. Half of its dialled peers can hold up its signer's refusals with false heights, which health doesn't show, or stop it with false clocks. A btcd whose peers all trail by under a day still passes for level, as does one that falls behind on connections that stay up, since btcd renews a peer's height only from blocks that it gets.

**Tests.** `TestASyncingNodeIsBehind`, `TestALevelNodeIsNotTakenForASyncingOne`, `TestABlockOnItsWayDelaysARefusalAndEndsNoStream`, and on btcd `TestANodeThatTrailsItsPeersCountsTheirBlocksAsMissing` and `TestAChainThatGotShorterLacksNothing`.

## Two things that were looked at beside it

A payment that a node without `submitpackage` has evicted can't be mended here. Such a node judges the parent alone, and a dearer one would be a second signed template. `prioritisetransaction` would reach only that node's own mempool. `TestAnEvictedPaymentReturnsToANodeWithoutPackages` is expected to fail.

`TestReachingAHeightAgainListsNoMempool` was suspected of a race, if the scan could end before `Reach` read its first height. It can't: the poller starts only in `fresh`, after that read. A thousand runs under the race detector passed.
