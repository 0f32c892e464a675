# Held requests were judged by another rule than new ones

**Found by** an independent tester of the plan.

| how it showed | cause |
|---|---|
| A request stayed held for `fee_limit` after the bound was raised, while an equal new one was paid. | Its allowance was fixed when it passed its review. |
| An approved request was paid at 5 a vbyte, under a `min_fee_rate` of 20 and a market of 50. | Held requests were tested at the lowest rate that the ledger takes. |
| While one was held for volume, a payment to an exempt address was refused for good. | Only held exempt requests could pass one that waits for volume. |

The rule was written three times: for new requests, held ones and estimates.

**Fix.** All three ask `lackOf`. Under plan 6, a held request gets a new one's allowance each time that it is looked at, less what its consolidations have cost. It is tested at the present rate, and looked at again when that changes. A policy that raises the bound must state the requests that it may release. No exempt payment waits behind a held one.

One difference is meant: a held request needs only its reserve of the funds, since the rest of its margin may have paid for a fan-out.

**Cost.** A request that passes its review in a spike of fees waits until they fall. Plan 5 kept no sum of a request's consolidations, so one that is held in the middle of them, across the upgrade, can spend its bound once more.

**Tests.** `TestNewHeldAndEstimatedRequestsAreJudgedAlike`, `TestAHigherBoundOnFeesReleasesAHeldRequest`, `TestAnApprovedRequestWaitsForFeesToFallAndNoLonger` and `TestAHeldRequestBarsNoExemptPayment`.
