# A mempool that was still loading passed for whole

**Found by** a tester who read Bitcoin Core's source. After a restore from too early a point, with nodes that had restarted too, the group paid an id a second time.

**Cause.** Core answers every call while it loads its saved mempool, and only `getmempoolinfo` says so. Nothing read that, so the forgotten payment was in no listing.

**Fix.** `rpc.Client.Mempool` asks first, and gives no list while the node loads or doesn't answer. It asks before every listing, and not only at the start, since a node can restart between two polls. A result of `null` was taken for an empty list too, and is now an error in every call.

**Cost.** One small call for each listing. A signer signs nothing for as long as its node loads, and `getmempoolinfo` is now a call that it needs.

**Tests.** `TestAMempoolThatMayLackSpendsIsNotTakenForWhole` and `TestANodeThatBeginsToLoadEndsTheStream`.
