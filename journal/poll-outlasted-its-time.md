# Webhooks about unconfirmed deposits stopped with many treasuries

**Found by** a tester, with one block that paid each of 2,000 screening treasuries.

**How it showed.** No `unconfirmed.frozen` or `unconfirmed.dropped` came again, even after a restart, and health answered 200.

**Cause.** A poll read the treasuries one after another, under one timeout of 30 s. It never finished, and the next began from the start.

**Fix.** Each read has its own timeout, and a poll has none. It makes 32 reads side by side, and so does the poll of frozen deposits. A poll that fails [shows in health](silent-webhooks.md).

**Test.** `TestAPollReadsItsTreasuriesSideBySide`.
