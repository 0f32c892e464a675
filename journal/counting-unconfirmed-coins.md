# Unconfirmed coins counted at their shelf's least value

**Found by** the plan's own tests. It was left over from [counting real coins](counting-real-coins.md).

**How it showed.** Four outputs of change, of 65,000 satoshis each, could pay a request within its bound. It got `fee_limit`, since they counted as 61,440.

**Fix.** If the confirmed coins won't do, plan 6 also reads the unconfirmed ones that may be spent. They are in memory, so it costs no read.

**Still open.** Change that can't be spent yet, and the coins of a payment with over 128 inputs, still count by their shelves. Such a request gets no template in its own epoch. Deposits and other payments can change its coins meanwhile, so an exact count would not keep its bound. `TestARequestThatManyCoinsBarelyPayIsAdmitted` is expected to fail.

**Test.** `TestARequestThatFourUnconfirmedCoinsBarelyPayIsAdmitted`.

## An attempt at payments of over 128 coins

I let admission count all the real coins that an allowance covers. `TestARequestThatManyCoinsBarelyPayIsAdmitted` then passed. But a request for 4,320,000 satoshis, from 4,000 coins of 4,600 in a group of two treasuries, showed two faults. The amounts and coins were scaled with the rate.

| rate | after its admission | fees | bound | fee for each input, of the market's |
|---|---|---|---|---|
| 1 | nothing | 203,420 | 216,000 | 100% |
| 1 | 2,000 deposits of 4,096, on the same shelf | **229,713** | 216,000 | 100% |
| 2 | nothing | 379,532 | 432,000 | 94% |
| 16 | such deposits | 3,427,606 | 3,456,000 | 94% |

At the lowest rate, deposits take it past its bound. At any other it pays below the market from the start, since the plan must keep its bound on the worst coins of the shelf. A sound fix would set the counted coins aside at admission, which needs a stored list for each such request, and reads without a bound for each one that is turned away. I kept the `fee_limit`, which leaves the id free.
