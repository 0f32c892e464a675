# Which coins pay

**Problem.** Each input costs 194 vbytes and five signatures, so inputs set both the fees and the highest rate. In MoneyPot's record 63% of withdrawals exceed the median deposit. The pick must also cost the same with 30 million coins as with 30.

## The rule

`experiments/selection` holds every rule below. The table gives inputs for each payment, and for MoneyPot the fees and the final pool.

| rule | MoneyPot | fees | coins | 2 million payments, 1 million coins | 7.2 million, 30 million |
|---|---|---|---|---|---|
| largest first | 2.05 | 11,440,280 | 11,899 | 1.272 | 1.040 |
| oldest first | 3.00 | 15,779,366 | 715 | 3.266 | 4.430 |
| random | 3.00 | 15,784,220 | 701 | 3.251 | 4.114 |
| a coin of twice the amount | 1.99 | 11,148,892 | 12,650 | 1.191 | 1.008 |
| closest fit, 2 shelves a doubling | 1.91 | 10,765,177 | 13,633 | 1.126 | 1.006 |
| closest fit, 8 | 1.79 | 10,242,167 | 14,936 | 1.068 | 1.006 |
| closest fit, 32 | 1.73 | 9,977,202 | 15,546 | 1.062 | 1.006 |
| **8, and a look at the amount's own shelf** | 1.77 | 10,163,142 | 15,119 | 1.061 | 1.006 |

**My first guess was wrong.** I built "twice the amount" (commit `d3541d6`), expecting the closest fit to grind the pool into slivers. It does leave more of them, but they hold little: 0.46% of the value against 0.35%, after 2 million payments. What runs out is large coins, and the closest fit spares those.

32 shelves win a little more, but a flush rewrites the last page of every shelf that grew. Looking at the next coin on the amount's own shelf gets much of that gain for nothing.

The fees flatter every rule that leaves a large pool, since those coins will cost fees if they are ever spent. At 388 satoshis a coin, all rules come out within 2% on MoneyPot. The closest fit defers that cost, and keeps it out of the peak.

## Fan-out

With five large coins, sizing pieces by the request at hand let small requests split the coins that large ones needed. Paying out all the money in 35,000 payments, with a 100 s ledger delay:

| rule | internal transactions | inputs each | |
|---|---|---|---|
| pieces of 8 times the request, up to 8,192 coins | 3,869 | 1.64 | |
| also 8 times the mean payment, up to 4,096 | 350 | 1.10 | One huge payment stops fan-out: others then wait 486 epochs at p99. |
| **the mean counts only while nothing has to wait** | 350 | 1.10 | They wait 9. |

## Consolidation

The first version kept four merges of 128 coins on their way at once. Without signers, no small payment waited a single epoch, so I took it as done. On seven processes, with a payment of 20,000 coins, the small payments' p99 rose from about 100 ms to 240–390: they queued behind the merges' signatures.

One merge of 64 at a time leaves their p99 at 50 to 71 ms, which is within the spread of the other seconds. It merges about 2,000 coins a second instead of 6,000. That run and the test now use a payment of 5,000 coins, so that it ends within them.

## The fee rate is not fixed at admission

Fixing each request's rate when it is admitted needs the pool valued at many rates at once, and pays a stale rate after a long pause. Instead one rate applies to all, and it rises only if every waiting request can still be paid. The plan checks that after each epoch and stops if it is false. Dropping the reserve for change, the consolidation surcharge or the check on a rising rate each makes a test fail there.

## Reports wait for votes

Signers sign on votes as they arrive, so the ledger can hold a template before ordered votes commit it. Treating the report as a commit would have been simpler. But a signer with a damaged state has another template under that number, and would show its txid as paid. So the report waits for the ordered votes.
