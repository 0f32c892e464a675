# After a deep reorganisation, an "unpaid" id was paid

**Problem.** `succession check` took empty addresses as proof that no unpaid id can be paid. On Bitcoin, coins can come back. Staged on btcd:

1. A deposit of 10 bitcoin is confirmed, and the group signs a payment of 5 from it.
2. A reorganisation at the charter's depth returns the deposit to the mempool. The group halts.
3. The index knows no such coin, so the payment is not the group's to it, and the salvage doesn't wait.
4. The move is mined first, as a higher fee would have it. The check exits with 0 and "1 unpaid and never to be paid", and the successor resumes.
5. The deposit and the payment are mined. By the runbook, that id would by now have been sent under a new one.

A salvage after a deep reorganisation that undid only payments was right: it waited for them.

**Options.**

| option | verdict |
|---|---|
| Count every mempool transaction with the group's witness | A node can drop both transactions, while the payee keeps them. |
| Add undone deposits to what can still pay, so that the check exits with 3 | `resume` has no folder to repeat that with. The handover would also be made twice. |
| Have the salvage and the check refuse while the chain lacks one of the folder's deposits | Chosen. They already refuse a ledger that lacks a confirmed payment. |

A deposit that was spent twice never returns. That is what `--ledger-lost-history` states. The commands list the txids, and hold those of all deposits in memory meanwhile.

**Left.** A folder from before the deposit, or `--without-data`, can't notice it. The other operators' checks do.

**Test.** `TestASalvageWaitsForADepositThatAReorganisationUndid`.
