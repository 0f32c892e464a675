# The plan at full load

**The problem.** Among 10,000 skewed treasuries the plan takes about a fifth of a signer's core at full load. The aim was to halve that. **It fell by about a sixth**, which is 3 to 4% of a signer (computed).

## How it was measured

Real signers' rates differ by more between two runs than any of these changes gains. So `BenchmarkFullLoad` plays the load of `quorate bench` through one plan, with saves and checkpoints, and times the planning thread. Its profile has nearly the same shares as the plan's part of five real signers.

```sh
go test ./internal/core/plan -run - -bench FullLoad -benchtime 1x -coins 10000000
```

The machine was shared, and one program took from 11 to 19 µs a request, depending on its neighbours. So the programs that are compared ran side by side, on separate cores. The benchmark's treasuries have no deposit addresses and no limits.

## Where the time goes

These are percentages of the plan's own time, with 10 million coins. The last column is before the last three changes below.

| part | before | after |
|---|---|---|
| reading and rewriting trays | 6.5 | 6.9 |
| the rest of picking coins, and templates | 19.3 | 18.6 |
| visiting each woken account three times, and fetching payers | 12.1 | 4.0 |
| deposits, and the reports that bring them | 11.1 | 12.8 |
| votes, sightings and confirmations | 13.8 | 17.0 |
| admission | 14.5 | 15.6 |
| stowing coins | 4.0 | 5.2 |
| hashing outcomes | 3.6 | 3.8 |
| saving, and hashing pages | 12.8 | 14.0 |

**The limit.** With 20 treasuries, whose accounts stay in the processor's cache, a request took 7.6 µs, beside 16.6 with 10,000. So even a plan that never waited for an account would only just have halved its time.

## What each change gains

Each figure is a ratio to the program without that change, in one pair of runs. It leaves out the saves that the caller asks for, which changed little.

| change | time | stores the same? |
|---|---|---|
| A till has a tag of one byte for each coin, and a pick searches those. A taken coin leaves a gap. The list of unsaved accounts reuses each epoch's lines. | 0.99, 0.93, 0.98, 0.99 | yes |
| Each step fetches only the parts of an account that it reads. | 1.00, 0.99 | yes |
| The fetch no longer waits. With the two above: | 0.98, 0.90, 0.92, 0.92, 0.93 | yes |
| News leaves a treasury asleep (`newsInSleep`). | 0.97, 0.96, 0.91 | no |
| Absent accounts' homes are derived together, and hashing lanes keep larger buffers. | 0.99, 0.97; in the first 5 s 0.95, 0.87 | yes |
| A till keeps its 24 largest coins (`tillsKeepLarge`). | 0.98, 1.04; in worn pools 0.96 | no |
| Health remembers that a treasury has turned no request away. | not timed; the look-ups were 2.7% of the plan in real signers | yes |

All together, with the saves, in µs a request:

| | release 0.7.0 | before | after |
|---|---|---|---|
| 3 million coins, side by side | 15.0, 18.5, 17.4 | 15.8, 17.2, 18.0 | 13.1, 14.6, 14.9 |
| the same, in the first 5 s after a start | 34, 39, 30 | 34, 37, 29 | 25, 32, 26 |
| 18 million coins, side by side | | 17.7, 13.7 | 15.2, 11.5 |
| 30 million coins, in turn, which shows mostly the machine's drift | | 16.6, 15.8, 16.8 | 16.5, 9.3, 16.1 |

So plan 8's earlier rules had cost nothing that this could show. The gain costs up to about 20 MiB of heap.

**The fetch that waited.** `warmCore` was meant to read nothing. But Go checks a pointer for nil by reading through it, so the function's first instruction waited for the very memory that it was about to ask for. That instruction had 89% of the function's samples. An explicit test for nil removes it.

**News in sleep.** A request and its deposits woke accounts about 2.4 times (estimated), and each wake cost three more visits. [`sleepsThrough`](../internal/core/treasury/sleep.go) lists what news could give work to. A treasury that has any of that is woken as before. So is every treasury on Bitcoin or in a group that has changed its wallet, and one that counts volume. They get the other gains only. The test of all features at once wakes each sleeper on trial, and fails if it finds work.

**Large coins.** Four fifths of the coins that picks took from trays were above 0.16 bitcoin. In worn pools, trays were a fifth of the plan's time. Keeping the largest also lowers the inputs of a transaction, from 1.243 to 1.235 over two minutes with 100,000 opening coins. That is worth about as much as the time saved.

## What failed

- **Waiting for memory was the wrong picture of the fetches.** They were 11% of the plan, and asking for far fewer lines gained 1%. The misses moved to the code that follows.
- **Fetching into the second cache** in place of the first gave 1.01 and 0.95, which is within the noise.
- **Taking three more coins with each read of a tray** lowered the reads from 71,700 to 65,400 in a minute, and gained no time. Keeping the 16 largest lowered them to 43,000, and both together to 37,800, for no further gain. The reads that it saves are probably of pages that are still in memory. `experiments/variants/refill-the-till.patch` has it, for commit 9b340554.
- **Keeping 64 large coins** in place of 32 lowered a worn run's reads only from 590,000 to 512,000, of 876,000. Each one enlarges every inventory.

## Worn pools

An old treasury needs about 1.6 inputs for a payment. To begin in that state, split the large opening coins. Pools of under 1,000 coins keep their one coin of 100 bitcoin.

```sh
quorate bench --write-workload worn --treasuries 10000 --skew 10000 --total-coins 600000 --rate 15000 --duration 15s
awk -F, -v OFS=, '$1=="0" && $3>4e6 && $3<1e10 {$4=int($3/4e6)+1; $3=int($3/$4)} 1' worn/coins.csv > split.csv
mv split.csv worn/coins.csv
quorate bench --workload worn --answers=false --addresses 300000 --signer-cores 1 --backup --layout one-site --dead nearest
```

These are single runs of five signers, in turn, with passing audits. The inputs include those of consolidations.

| pools | inputs a transaction | paid a second, of 14,866 | for each core-second of a signer |
|---|---|---|---|
| worn | 1.68 | 13,439 | 2,669 |
| fresh | 1.01 | 14,798, at 83% of a core | 3,409 |
| worn | 1.63 | 11,673 | 2,333 |

So worn pools pay about 0.7 to 0.8 times as much for the same cores. While the machine was busier, milder wear of 1.26 and 1.40 inputs gave 8,951 and 9,436 a second, against 12,170 with fresh pools. Those runs had a million coins, split at 15 and 8 million satoshis.

## What stands in the way

No function has over 6% of the plan, and no step over a fifth. What is left would each gain 1 to 3% of it (judged from the profile): trays that a pick doesn't rewrite, unconfirmed outputs that don't move in their list, and early saves that leave out the templates in flight. Loading an account alone takes about 85 µs, over half of it to derive its home with the audited library. A start still loads those with templates in flight one by one.
