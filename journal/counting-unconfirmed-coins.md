# Unconfirmed coins counted at their shelf's least value

**Found by** the plan's own tests. It was left over from [counting real coins](counting-real-coins.md).

**How it showed.** Four outputs of change, of 65,000 satoshis each, could pay a request within its bound. It got `fee_limit`, since they counted as 61,440.

**Fix.** If the confirmed coins won't do, plan 6 also reads the unconfirmed ones that may be spent. They are in memory, so it costs no read.

**Still open.** Change that can't be spent yet, and the coins of a payment with over 128 inputs, still count by their shelves. Such a request gets no template in its own epoch. Deposits and other payments can change its coins meanwhile, so an exact count would not keep its bound. `TestARequestThatManyCoinsBarelyPayIsAdmitted` is expected to fail.

**Test.** `TestARequestThatFourUnconfirmedCoinsBarelyPayIsAdmitted`.
