# The salvage's own list had a frozen deposit to credit

**Found by** a tester, on real processes, in two ways.

**How it showed.** The salvaged folder had missed a vote to screen deposits, or a treasury that screened. `handover.deposits.csv` listed a deposit that was frozen there, and the command said to credit it. One way needed no lost disk, and all seven checks agreed.

**Cause.** That list rested on one folder that nobody had checked, before any successor's charter could show the setting.

**Fix.** `succession salvage` writes no such list. The manual's steps only used the move's, which counts once the move is confirmed. By then the successor's charter screens, or five signers have found no sign that the group did.

| option | verdict |
|---|---|
| In doubt, take every treasury to screen if one does | On paper. It leaves the salvage that is not in doubt. |

**Cost.** A salvage in which no coin can move has only `ledger deposits`.

**Test.** `salvaged-deposits.txtar`.
