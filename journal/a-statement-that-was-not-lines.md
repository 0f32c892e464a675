# `statement --json` was not one object a line

**Found by** an independent tester of the books. No line of it parsed alone, against the manual's rule for `--json`.

**Cause.** It wrote one object over many lines.

**Fix.** The opening, each row and the closing are each an object on a line.

**Test.** `test/cli/books.txtar`, which had demanded the old form.
