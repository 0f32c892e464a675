# A signer far from the ledger stayed `recovering` under load

**Found by** an independent tester of the money's path. A signer that restarted 800 ms from the ledger was still recovering after 60 s, and ready a second after the load ended.

**Cause.** Its feed always trailed the order, so it always showed some spend in the mempool that the order had confirmed and forgotten. `judge` gave a verdict only if the feed had caught up at the very moment that its barrier passed. The same kept such a signer from ever halting on a foreign spend in the mempool.

**Fix.** The barrier remembers the order's position when it passed. The verdict on the spends from before it comes when the feed has got that far, wherever the order is by then.

**Test.** `TestASignerWhoseFeedTrailsTheOrderBecomesReady`. **Cost.** None.
