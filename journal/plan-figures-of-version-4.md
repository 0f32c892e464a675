# The plan's figures under version 4

These were in the manual until version 5. All are single runs on a busy 32-core AMD EPYC virtual machine.

## Pool health

`go test -v ./internal/core/treasury` runs each case without signers. These are from seven signer processes, with `quorate bench --workload` at 2,000 withdrawals a second for 15 s. Each passed its audit.

| case | result |
|---|---|
| Five coins that hold 0.0035% more than all the withdrawals | All 30,249 are paid, with 362 internal transactions and 1.06 inputs each. p99 is 177 ms in the first second, and 118 ms overall. |
| A payment of 5,000 coins among small ones | It is paid in 2.5 s, after 78 consolidations. The others' p99 is 50 to 71 ms in those seconds, and 38 to 98 ms in the rest (two runs). |
| 20,000 deposits a second of 100 and 450 satoshis | p99 is 97 ms, with 1.02 inputs a transaction. |

## Selection

These are from `experiments/selection`. After an hour at 2,000 a second from 30 million coins, coins under 100,000 satoshis hold 0.11% of the pool's value. A pool that is turned over several times needs more inputs: 1.06 for 2 million payments from 1 million coins, and 1.33 for 3 million from 300,000.

With `-spikes 200`, the rate climbs from 2 to 200 satoshis a vbyte and back during a fifth of the MoneyPot replay. The fees are then 48,331,182.

Confirmed coins come first even if they are small. With five large coins, and 20 deposits for each payment that hold a 25th of it each, a payment takes 8 inputs if the ledger confirms in a second, and 20 if it takes 100 s.

## Speed

`BenchmarkRequest` took 3 million requests on one core.

| coins | past ids | in flight | CPU for a request | written | epoch: median / p99 / longest | restart | heap |
|---|---|---|---|---|---|---|---|
| 300,000 | 0 | 20,000 | 6.5 µs | 505 B | 0.3 / 9 / 41 ms | 0.06 s | 40 MiB |
| 30 million | 0 | 20,000 | 6.9 µs | 504 B | 0.3 / 11 / 51 ms | 0.08 s | 42 MiB |
| 30 million | 0 | 200,000 | 7.8 µs | 504 B | 0.4 / 12 / 60 ms | 0.27 s | 108 MiB |
| 30 million | 50 million | 20,000 | 9.9 µs | 658 B | 0.5 / 14 / 49 ms | 0.14 s | 158 MiB |

One epoch in 50 hashes and writes a checkpoint, and the long ones also share the core with the store's background work. Making, hashing and importing 30 million coins takes about 17 s on that core.
