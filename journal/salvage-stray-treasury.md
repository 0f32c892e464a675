# A stray row gave the successor treasuries that never existed

**Found by** an independent tester of the salvage of several treasuries.

**How it showed.** One row of a requester's records had a high number in the column `treasury`. The successor got every treasury up to that, for good.

**Cause.** The count was the highest number that anything showed. But a requester can send to any number, so its records prove none. `--requests 900/shop=FILE` and `--new-requester 900/shop` had the same effect.

**Fix.** Only the folder, the ledger and `--treasuries` give the count. `Remains.AddRequester` refuses a number beyond it. Dropping such rows in silence would lose the ids of a real treasury that had no coin on Bitcoin, so the operator removes them or states the count.

**Cost.** That treasury now needs `--treasuries`, if the folder is older than it.

**Tests.** `TestNoRecordAddsATreasury` and `test/cli/salvage-of-many.txtar`.
