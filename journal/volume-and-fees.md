# What may leave the treasury

## The volume limit

**Problem.** The limit counted amounts. With a limit of 100,000 at 50 satoshis a vbyte, 340 withdrawals of 294 took 4.8 million. But a fee is known only when a request is planned, and by then it must be paid.

| option | verdict |
|---|---|
| Charge a typical fee at admission | A payment of 5,000 coins costs 2 million at 2 satoshis a vbyte. No bound. |
| Charge the true fee, and hold a request until the window has room | An admitted request could wait a day, or for ever if its fee exceeds the limit. An idle group runs no epoch to release it. |
| Pick coins at admission | A request that needs consolidation has none to pick. |
| **Set aside a bound for the backlog, and charge the true sum when planned** | The funds are already kept this way. |

The bound is the backlog's claim on the funds, plus an input for each of the largest coins that raise that claim, plus one for each further request. Whatever could exceed it asks for headroom first: a higher rate, a fan-out, or more inputs than the fewest.

This is an argument and not a proof, since shelves round values. 8,000 histories with odd pools, bursts at the limit and leaping rates stayed within it. Taking out any one of the three checks for headroom fails the first 120.

Those 120 did not notice when I took out the margin for consolidations. It is needed all the same. A payment that needs 128 large coins and a few small ones merges 64 small ones, and 12,916,890 left against a limit of 12,900,000. That case is now a test of its own.

## Change in a spike

**Problem.** Change was given up if it wasn't worth spending at the present rate. At 200 satoshis a vbyte that is up to 40,000 satoshis.

The MoneyPot replay has no fee rates, so they are made up: 2, with a climb to the peak and back in a fifth of the payments (`experiments/selection -spikes`). The second figure adds what spending the final pool at 2 would cost.

| change is valued at | steady 2 | peak 50 | peak 200 |
|---|---|---|---|
| the present rate | 10,163,142 / 15,882,699 | 22,971,360 / 28,608,661 | 49,798,811 / 55,312,728 |
| at most 10 | the same | 22,732,209 / 28,390,074 | 48,429,360 / 54,006,909 |
| at most 2, the true long-run rate | the same | 22,661,106 / 28,341,863 | 48,363,656 / 53,964,097 |
| **the policy's lowest, 1** | 10,156,945 / 15,882,609 | 22,653,392 / 28,341,760 | 48,357,218 / 53,964,047 |

I expected to need a moving average. The third row is what a perfect one would give, and the lowest rate does as well without any state. Giving change up loses all of it, while a small coin is only ever spent at a gain. The price is 240 more coins on disk at the end. The saving is 2.9% of the fees at a peak of 200.

## Confirmed coins first

**Problem.** A payment took unconfirmed change rather than five confirmed coins. If that change was stuck, so was the payment. A fan-out could also take the one confirmed coin from the very request that it was made for.

The plan can't tell a stuck transaction from one that waits for the next block, until others hang behind it. So confirmed coins now win whenever 128 are enough. Inputs for each transaction:

| case | before | now |
|---|---|---|
| MoneyPot | 1.768 | 1.768 |
| the benchmark, 300,000 coins | 1.058 | 1.062 |
| 3 million payments from 300,000 coins | 1.332 | 1.329 |
| five large coins run down to nothing, slow ledger | 1.095 | 1.095 |
| five large coins; 20 deposits for each payment, of a 25th of it; ledger takes 1 s | 1.0 | 7.8 |
| the same; ledger takes 100 s | 1.0 | 19.6 |

The last two rows are the price. It is bounded by the deposits, each of which is spent once, and those fees were owed some day. But they fall in the peak, where signing is the limit. A cap on such inputs while signers are busy is the next thing to try.

## The rule in plan 5

- A template counts from when it is planned until a window after it is confirmed, with those of its epoch, and up to 1/256 of a window more. The votes on the epoch that shows that give the time. So payments that an outage held back don't leave together with the next window's. Nothing counts while the policy has no limit.
- A request that has no template yet holds the most that paying it can take: its amount, its reserve, and the fee for the inputs that it may need. At 2 satoshis a vbyte that is about 1,100 satoshis more than the amount, if one coin is enough. So the largest possible withdrawal is a little less than the limit.
- Requests that were admitted before a limit was set or lowered are still paid, with the fan-outs that they need.
- An amount leaves the window once five signers have each seen a window pass on their own clocks. So a clock that is steadily wrong changes nothing, unless it is slow and missed the amount's vote: that one counts from its return. Five clocks that jump by a window open it once.
