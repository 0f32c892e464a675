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

## Large coins are spared

**Problem.** The outside checker (seed 5, `--coins 0`) saw a request for 10^12 satoshis take 11.3 s. Its treasury has coins of 30,000, and now and then a deposit of 10^12 that a request asks for at once. The ledger's transactions show what happened:

1. A small payment took the third huge deposit before its request was planned, and at least 78 fan-outs cut it up for payments that needed only two small coins.
2. That request now needed consolidations, but the next deposit came first and paid it. So did each after it: for three minutes, one request was always waiting.
3. Payments of over 30,000 took the pieces, and the merged coins too, faster than the consolidations gathered them. The shortfall grew to 3.4 billion satoshis.
4. The last request had no next deposit. It took 1,844 consolidations, at about 10,000 coins a second.

The first guess, that the closest fit wears large coins down, was only part of it. The fan-out began it, and step 3 was worse than a slow request: with deposits to keep the load going, a request **starved**. Its patience never ran out, since each consolidation counted as progress.

The figures are epochs that the large request waits, from `spare_test.go` and variants of it. In the last two columns it needs 12,000 coins, and the load lasts 4,000 epochs.

| rules | 20 huge deposits | 5,000 coins; later payments of 150 coins, for 2,000 epochs | later payments of 2 coins, 1 an epoch | of 85 coins, 3 an epoch |
|---|---|---|---|---|
| before | 108, with 260 internal transactions | 2,087 | 4,007 | 4,227 |
| all but the fan-out's check | 26, with 6 | 713 | | |
| all but the ceiling of a waiting request | 0 | 2,087 | | |
| that ceiling only where 128 coins under it can pay | 0 | 2,099 | | |
| all but "merge only what is needed" | 0 | 713 | 1,730 | 4,017 |
| **all** | 0, with none | 713 | 1,721 | 1,721 |

A copy of the checker's load without signers (360,000 payments) went from 3,901 internal transactions to none, from 1.63 inputs a payment to 1.42, and from 299 million satoshis in fees to 266. The checker itself, run once more with the same flags at `35824d3`, held every promise. Its longest wait was 3.33 s, and no transaction was internal. The machine was busy in both runs (load average 25 to 55).

**A few small coins before a vast one.** I expected this to cost fees, and on MoneyPot it doesn't: 10,156,945 before, and 10,139,680, 10,151,421 and 10,152,678 with a ratio of 4, 64 and 1,024. With 1,024, the generated loads keep their figures. A pool with a gap in its sizes does pay up to four inputs for one, so I took the ratio that acts least. No rule can know of a request that has not come yet: coins under that ratio still wear.

**Later requests queue.** My first ceiling gave way when the coins under it couldn't pay, so that nobody new had to wait. Payments of 150 coins then starved the request as before. They now go behind it, which costs them its wait. They would need the same consolidations once it was paid.

**Merge only what is needed.** A merge of 64 coins, where the payment lacked three, left a surplus that later payments could spend before the next merge. With heavy load the merged coins were then never merged in their turn.

**Faster consolidation** was not tried again. It costs the other payments their p99 (above), and a heavier load would outrun any rate.

## The fee rate is not fixed at admission

Fixing each request's rate when it is admitted needs the pool valued at many rates at once, and pays a stale rate after a long pause. Instead one rate applies to all, and it rises only if every waiting request can still be paid. The plan checks that after each epoch and stops if it is false. Dropping the reserve for change, the consolidation surcharge or the check on a rising rate each makes a test fail there.

## Reports wait for votes

Signers sign on votes as they arrive, so the ledger can hold a template before ordered votes commit it. Treating the report as a commit would have been simpler. But a signer with a damaged state has another template under that number, and would show its txid as paid. So the report waits for the ordered votes.

## The rules in plan 5, with an example

The aim is few inputs, since each costs a fee and five signatures, and to keep large coins whole. Coins are sorted by value onto *shelves*, eight for each doubling. A pick takes the same time in a pool of any size. "Closest" and "largest" go by shelf. To save a read, a created treasury takes a recent coin of up to twice the closest value.

1. A payment takes the closest single coin that covers it, fee included. If none does, it takes the largest coins until one covers the rest.
2. It takes up to four confirmed coins sooner than one of 1,024 times its amount, which a large request may soon need whole.
3. It uses confirmed coins whenever one transaction of them can pay, and the volume limit covers their fees. Otherwise it may use unconfirmed outputs of transactions that the ledger holds.
4. If it then needs more than eight coins, and half as many are on their way to the ledger, it waits for those.
5. Change goes to the fee only if it isn't worth spending at the policy's lowest rate. A coin that isn't worth spending at the present rate waits for a lower one.
6. A payment to a script of four bytes always has change, since nodes relay nothing under 65 bytes.

A payment's first outputs are its requests'. A payment to the treasury's own address costs only its fee.

A 5-of-7 treasury has six confirmed coins: 12,000, 15,000, 60,000, 90,000, 200,000 and 500,000,000 satoshis. At 2 satoshis a vbyte, an input costs 388, a change output 86, and the rest of a payment to P2WPKH 82. Each row starts from all six coins.

| amount | inputs | change | fee | why |
|---|---|---|---|---|
| 50,000 | 60,000 | 9,444 | 556 | It is the closest coin that covers the amount and the fee (rule 1). |
| 59,300 | 60,000 | none | 700 | Change of 144 would not be worth spending (rule 5). |
| 250,000 | 200,000 and 60,000 | 9,056 | 944 | The one coin that covers it is over 1,024 times as large (rule 2). So it takes the largest of the others, and then the closest to what is left (rule 1). |
| 370,000 | 500,000,000 | 499,629,444 | 556 | The small coins could pay, but it would take five (rule 2). |

An epoch's requests that must wait for coins line up smallest first, unless transactions are shared. After 64 epochs the first stops later requests until the coins in flight are back, so it can't starve.

While coins are consolidated for a request, later ones stay off the shelves that it will empty. One that would then need more than 128 inputs, or more than the volume limit covers, waits behind it. Such requests are paid ahead of it from the coins merged so far, up to an eighth of its amount in all, unless over 4,096 wait.

| internal transaction | when | shape |
|---|---|---|
| fan-out | Coins that can pay a request number less than 1.5 times the payments waiting or in flight, and less than 4,096 | 1 input, 4 to 64 equal outputs |
| consolidation | A payment needs more than 128 inputs | 64 inputs, 1 output; one at a time while payments are being signed, otherwise 64 |
| merge | The treasury has over `max_coins`, no request waits, and the rate is at most `merge_fee_rate` | Up to 64 of the smallest coins, 1 output; four at a time in the group |

A fan-out's pieces can each pay eight requests like the next one. It spends no request's amount or reserve, so fewer than about 25 requests that claim all the funds wait for each other's change.

All prefer confirmed coins, and a fan-out leaves those to waiting payments that would otherwise spend unconfirmed ones. It also leaves a coin whole if rule 2 would, and the small coins are enough for the demand. A consolidation takes only coins that its payment needs.
