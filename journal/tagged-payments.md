# A transaction names its requests

**Found by** the fix for [a restored group's lookalike](restored-lookalike.md), which left two ways open. A liar could order a request with a forgotten payment's address and amount, or such a request could be in the backup, unplanned. The group then planned the forgotten transaction again, found it on the ledger, and called the new id `confirmed`.

**Cause.** Two requests could have one transaction.

**Fix.** Under version 4 of the plan, a payment's lock time is its *tag*: four bytes of a hash of the requester's name and the ids. It locks nothing, since all inputs are final, and costs no fee. The forgotten transaction now stays unknown, and the group halts before it signs. That rests on no signer's word and on no order of events. A retry of the forgotten id itself may get its old transaction, and is then truly `confirmed`.

The other ways were rejected on paper:

| way | why not |
|---|---|
| No attestation or vote before the ledger is read | A group that restarts in an outage could neither be read nor paused. And the liar's block may be among the epochs that were under way. |
| Hold back blocks with requests until then | After a power loss under load, honest signers' own last blocks have some, so the order would stop with the ledger. |
| Note what was planned unchecked, and believe the ledger on it only with three peers | It must outlast restarts and copies, and can stall a sound group. |
| An output with a whole hash | 43 vbytes on every payment. |

**What is left.** Another id has the same tag once in 2^32. Only the holder of the requester's key can search for one. Versions 1 to 3 must derive what they did, so a group that is still under one needed [another fix](unchecked-templates.md).

Honest signers still [take no request](restored-lookalike.md) before the ledger is vetted. A restart and a restore look alike until then, and what a restored group acknowledged would be lost when the newer disks go back.

**Tests.** `TestARestoredGroupDoesNotConfirmALookalikeThatALiarOrders` and `TestATransactionIsPlannedAgainOnlyForTheSameIDs` fail without the tag. btcd's script engine checks the signatures of tagged transactions.

**Cost.** One SHA-256 for each payment, and four stored bytes while it is in flight. Whoever knows a requester's name and an id can recognise its transaction. Ledger nodes and `audit` of 0.3.0 refuse a lock time, so they must be upgraded first, as the changelog already asked. With real processes and a node of 0.3.0, health said `rejected` with that reason, and the payment went through once after the node was upgraded.
