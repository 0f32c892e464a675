# The list of screened deposits hung beside releases

**Found by** a tester who released a backlog of 4,000 frozen deposits, at up to 40 a second.

**How it showed.** `GET screened` and `frozen list` took 12 to 25 s, and the audit and `screened.frozen` read the same list.

**Cause.** Both clients waited for three equal pages. In a page of 1,000 rows, some status changed in every epoch. [The list of treasuries](list-hung-beside-screened-deposits.md) had hung for the same reason, and only it was mended.

**Fix.** The clients agree on each row by itself, and on the page's length and end. What three signers have given stands for the rest of the call. A row changes only a few times, so one that was caught moving is settled by the next answers. Every row is still one that an honest signer gave during the call.

The other choice was to order the statuses and take the middle one, as for withdrawals. But a return can go back to `frozen`, and a release can change the origin. Equal rows need no knowledge of either.

The other lists were read for the same mistake. The lists of uncredited and set-aside payments had it: their end and total move with each payment. Those two now lie between honest signers' figures, and the rows up to that end take three signers. Statements are read up to a fixed cursor, and deposits and withdrawals were already merged. The rules, their history and a key's listings still need three equal answers, and change only by votes.

**Tests.** `TestScreenedDepositsAreListedWhileTheyAreReleased`, `TestUncreditedPaymentsAreListedWhileTheyArrive` and Python's `test_rows.py`, each with two liars.
