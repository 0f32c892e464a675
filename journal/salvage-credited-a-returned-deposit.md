# A salvage had the back end credit a deposit that was sent back

**Found by** a tester, on real processes. Another then found two more triggers.

**How it showed.** A frozen deposit was returned, screening was switched off, and the group was salvaged. `move.deposits.csv` listed the returned coin, so the customer got the money twice. In a salvage without folders, a frozen deposit of treasury 1 landed spendable at the successor. And where only some treasuries screened, the others' last deposits were left out of the list, though nothing froze them.

**Cause.** The salvage guessed at each coin from a policy: the folder's last, or the successor's first.

**Fix.** Each coin's own record decides: the folder's fate for it, and what `tag.KindOf` says of its spend. A policy counts only for a coin with no record. There, a folder that has signed for the handover as an original speaks for each further treasury. In a salvage in doubt the operators must say whether the group screened, and uncleared coins go to treasury 0, whose screening the charter proves.

A third tester then had the successor drop `screen_deposits`, as the manual allowed, before a later move. That move's uncleared coin was never frozen, since a move sees only the charter. So under plan 8 a treasury that began with the setting freezes a move whatever its present policy.

I first meant to have the successor's plan switch screening on in the treasuries that the salvage didn't know. That needs approvers, and adding those would also have changed who reviews payments.

**Cost.** A salvage reads the folder's deposits and the ledger's history once more. Operators pay released coins on from treasury 0 after a salvage in doubt.

**Tests.** `salvage/returned_test.go`, `TestALateMoveIsFrozenWhereASuccessorBeganWithScreening`, and `test/cli/salvaged-deposits.txtar` for `--screened`.
