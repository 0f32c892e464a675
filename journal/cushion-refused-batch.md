# A fan-out spent what a batch's last request needed

**Found by** an independent tester of the money's path, against release 0.3.0.

**How it showed.** One batch had several small requests, and then one for nearly all the rest. Version 3 paid them all. Version 4 refused the last for ever.

**Cause.** Admission [kept back the cost of a fan-out](tight-backlogs.md), and [left open](cushion-burnt-ids.md) a request that lacked only that. An open request has no claim, so the fan-out spent its funds on fees.

**Fix.** Admission keeps nothing back, as in version 3. Each reserve already holds one output's fee that no payment takes: 86 satoshis at 2 a vbyte. Version 3 could spend that only after the payment. Version 4 lets a fan-out spend it at once, which buys a coin for every five or six requests. The claim with full reserves can then pass the pool's worth, so the volume limit holds back for every coin in that case.

**Test.** `TestABatchThatRules3AdmitIsPaidInFull` compares the versions on 300 seeded batches and pools, and fails without the fix. It also passed with 8,000. The tests of the dry run again allow no `undecided`. On real processes, 150 ms from the ledger, in single runs:

| small requests | 0.3.0 | before | now |
|---|---|---|---|
| 10 | 3.3 s | last refused | 2.0 s |
| 20 | 4.4 s | last refused | 2.2 s |
| 40 | 5.6 s | last refused | 2.5 s |

The 160 requests that claim all of one coin are all admitted, and take 4.7 s.

**Not chosen.** Admitting the request and no more, which brings back the payments one at a time.

**Cost.** A backlog of under about 25 requests that claims everything can't afford four pieces, and goes one at a time, as in version 3. The two versions spend different fees at different times. So a request that did not fit when its batch came, or that comes later for the last few thousand satoshis, can be refused by one and admitted by the other. One of the 8,000 batches did that when it was sent again until it was decided.
