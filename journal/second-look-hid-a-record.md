# A request that was answered `paused` was paid by the same call

Found by an independent tester of clients' records, in plain use. It also showed with `fee_limit` and `short_of_funds`.

**Cause.** If one item of a batch is undecided, the signer orders the whole batch again. A resume or a deposit in between let that second look record other items too, but `call.merge` took the new answers only of those that had been undecided.

**Fix.** Every item that had no record takes the latest answer. The test is `TestASecondLookAnswersEveryItemThatTheFirstLeftUnrecorded`. It costs nothing.

These codes still aren't final, and can't be: another signer may hold a copy of the batch. Only `refused` allows a refund.
