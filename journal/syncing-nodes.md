# Ids were refused while the nodes were syncing

**Found** by an independent tester of the Bitcoin back end. After a long outage, health passed with all nodes 200 blocks short, and an id was refused for good though its refill was buried.

**Cause.** The adapter took any node's tip for the network's.

**Fix.** Each poll reads `getblockchaininfo`. A node is behind, for signers and commands, if it says `initialblockdownload` or lacks the blocks of more than two headers. One or two only delay refusals and commands, so that a new block ends no stream.

btcd 0.26.2 sets `headers` to its height, and never that flag. So off regtest, a node whose median time is a day old is behind too.

**Cost.** One more call in each poll. A btcd that is less than a day behind still passes for level. A private signet that has mined nothing for a day signs nothing. Core's fields were tried only on a stand-in.

**Tests.** `TestASyncingNodeIsBehind` and `TestABlockOnItsWayDelaysARefusalAndEndsNoStream`.
