# A batch that was answered in another order stopped the signer

**Found by** a tester who compared the client with JSON-RPC 2.0, which allows any order. Behind a proxy that reversed the answers, a signer couldn't read a mempool of several transactions.

**Cause.** The client demanded each id at its call's place.

**Fix.** It sorts the answers by id first. A missing or repeated id is still no answer.

**Test.** `TestABatchMayBeAnsweredInAnotherOrder`.
