# A row that was refused during its run had no time

**Found by** an independent tester. A row under review was cancelled while the command waited, and its result had no `received_at`.

**Cause and fix.** The command kept only the status and the error, so it had no id by which to look the time up. It now keeps the whole result.

**Test.** `TestARowThatIsRefusedInItsRunKeepsItsRequest`.
