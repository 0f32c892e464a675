# Measurements of the plan, with one treasury

All are from a 32-core AMD EPYC virtual machine that was busy with other work (load average 30 to 60), and are single runs.

## Selection

```
QUORATE_DATA=folder go run ./experiments/selection
go run ./experiments/selection -coins 30000000 -payments 7200000
```

The first replays the 36,248 payments and deposits of the MoneyPot wallet (`moneypot.csv` from CoinSelectionSimulator). The second is an hour of like traffic at 2,000 a second, with deposits that keep the pool's value level. Fees are in satoshis.

| rule | MoneyPot: fees | inputs a payment | final coins | an hour: fees | inputs a payment | final coins |
|---|---|---|---|---|---|---|
| **the treasury's** | 10,152,678 | 1.77 | 15,149 | 4.04 billion | 1.006 | 45.2 million |
| largest first | 11,440,280 | 2.05 | 11,899 | 4.11 billion | 1.040 | 45.1 million |
| oldest first | 15,779,366 | 3.00 | 715 | 13.6 billion | 4.43 | 20.7 million |
| random | 15,784,220 | 3.00 | 701 | 12.7 billion | 4.11 | 23.0 million |

## Sharing

Add `-share 100` to the commands above. Fees are in satoshis for each request, at 2 a vbyte. The second figure adds the cost of spending the final pool, opening coins included.

| load | alone | 100 together | inputs a request |
|---|---|---|---|
| The hour, from 30 million coins | 561 / 2,863 | 88 / 2,379 | 0.06 |
| 2 million payments, from 1 million coins | 583 / 1,519 | 177 / 1,036 | 0.29 |
| 10 million, from 300,000 | 773 / 1,347 | 432 / 865 | 0.95 |
| MoneyPot | 856 / 1,339 | 432 / 856 | 0.95 |

So sharing saves about 480 satoshis a request in the end. The fees fall to a sixth only while large coins last.

## Speed

```
GOGC=400 taskset -c 0 go test ./internal/core/treasury -run - -bench Request -benchtime 3000000x -coins 30000000
```

This takes 3 million requests from admission to confirmation, with 2.1 deposits for each, 100 to an epoch and as fast as one core goes. CPU is the whole process's: it includes the store's background work, garbage collection and about 1 µs of load generation. `-delay 2000` keeps 200,000 in flight, and `-past` adds used ids.

| coins | in flight | CPU for a request | written | epoch: median / p99 / longest | restart | heap |
|---|---|---|---|---|---|---|
| 300,000 | 20,000 | 8.3 µs | 477 B | 0.5 / 11 / 46 ms | 0.09 s | 39 MiB |
| 30 million | 20,000 | 8.5 µs | 501 B | 0.4 / 12 / 104 ms | 0.07 s | 41 MiB |
| 30 million | 200,000 | 11.5 µs | 505 B | 0.5 / 18 / 102 ms | 0.35 s | 115 MiB |

One epoch in 50 writes a checkpoint. Making and importing 30 million coins takes about 21 s. [The journal](plan-figures-of-version-4.md) has earlier runs.
