# Late deposits waited a day each

**Found by** a review of [the pace of sweeps](late-deposits-at-a-pace.md). Release 0.5.0 swept each at once.

**Cause.** A vote's 16 rounds of a size were never regained. A treasury that had used them up swept once a day for ever, so of two customers on one day, the second waited.

**Fix.** A size regains a round every 90 minutes, up to 16. So 16 deposits of like size a day are each swept at once, and further ones wait up to 90 minutes. One date replaces the count and the date. A sum that shrinks 16 times in a row still stays.

**Cost.** A wallet that refills a retired treasury loses 16 fees a day, where it lost one.

**Still open.** Sweeping any number at once lets such a wallet lose a fee for every trip to the ledger, since its entries are those of customers with one price. A loss is worse than a wait, so the pace stays. `TestAnyNumberOfLateDepositsIsSwept` has its strict form again, and is expected to fail.

**Tests.** `TestSixteenLateDepositsADayAreEachSweptAtOnce` and `TestLateDepositsPastSixteenADayAreSweptAtThatPace`.
