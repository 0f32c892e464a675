# What Bitcoin Core documents, and a check that operators can run

Core can't be run here. An independent tester built stand-ins from its source and manual, and showed where btcd had hidden an assumption. Nothing below was tried on Core itself.

| assumption | how Core differs | now |
|---|---|---|
| A node that is cut off says that it is syncing. | It never returns to its initial download, and without peers it has no further headers. Health passed on a tip three days old. | Peers and the tip's age are judged [as for btcd](syncing-by-the-peers.md). Core's list of peers is long, so it is kept for three seconds. |
| A node announces what it holds until that is mined. | btcd does. Core announces when it is sent a transaction, also one that it has. A payment that the miners lost stayed out for 20 blocks. | Each unmined template is sent again after every third block. Only templates are, and only while a signer follows the node. |
| 403 means a wrong password. | That is 401. `rpcwhitelist` gives 403. | The error names the call. |
| "Block not found" means pruned. | Core says "pruned" if so. Two nodes behind one URL give the other. | It is called pruned only if the node says so, or is a btcd that prunes. |

My first version ignored, for both kinds of node, peers from which nothing had come. But btcd shows a peer so until its first message after the greeting, and `TestANodeThatTrailsItsPeersCountsTheirBlocksAsMissing` failed. Only Core's are ignored now.

I checked the calls' fields against Core's published RPC pages, and read stored copies of `rpc/fees.cpp`, `httprpc.cpp` and `node/transaction.cpp`. Those copies were of different ages, and the whole repository was too large to fetch. The claim about the initial download is the tester's. One version of `httprpc.cpp` refuses a forbidden call inside the batch's answer, so the adapter takes no unknown refusal for an empty result where safety depends on it.

## `quorate node check`

The command makes each call with the signer's own client, so it tests the same parsing.

| to test sending | verdict |
|---|---|
| `testmempoolaccept` | No. A signer doesn't use it, so it says nothing of the whitelist, nor of the words in which `sendrawtransaction` refuses. |
| Send again a transaction from the mempool | No. The mempool may be empty, and the node would announce a stranger's transaction. |
| An unsigned spend of a random outpoint | Chosen. No node can accept it, and the refusal shows whether the signer understands the node's words. |

It also posts 800 kB that are no transaction, to find a proxy's limit. It goes on after a forbidden call, so that one run names all of them.

One test holds the manual's whitelist to the calls that the command makes. Another forbids each call in turn, and demands that the command says `failed` exactly when a signer's stream or submission then fails.

I had assumed that btcd has no estimate on a fresh regtest chain, and the first test on it said so. It had one, of 6, after a single mined payment.

**Tests.** `TestASyncingNodeIsBehind`, `TestAPaymentThatBlocksPassOverIsAnnouncedAgain`, `TestABlockThatANodeLacksIsNotCalledPruned`, `TestACheckTriesJustTheCallsOfTheManual`, `TestACheckNamesEachForbiddenCallAndSaysWhetherASignerWorks`, `TestACheckSaysWhatToChange`, and on btcd `TestANodeCheckPassesOnBtcdAndSpendsNothing`.
