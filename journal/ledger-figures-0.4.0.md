# The simulated ledger's figures at 0.4.0

These details were in the manual, which now has only what an operator needs.

## When news is sent
Every write wakes a signer, and every entry takes a report in each signer's block. So only confirmed spends are always sent at once:

| news | when it is sent |
|---|---|
| A confirmed spend | When its delay is over, and the block interval since the last block |
| A transaction in the mempool | With the next block, if that is within 10 ms. Otherwise at once, and also if it spends an unconfirmed coin, since the next payment may be waiting for it. |
| A deposit | In the next block with spends, if that is within 50 ms of the end of its delay; otherwise at that end. Opening coins and other treasuries' payments have no delay, and follow the blocks that are already written. |

A block is written during its transactions' delay: at most 200 ms, and half the delay, before its time. A restarted node waits until the blocks that it had written are due.

## What it keeps

| what | where |
|---|---|
| Entries and their transactions | On disk, for ever |
| An index of all txids | On disk. It is asked about deposits, and about a transaction whose input is missing, which may be a confirmed one. |
| Payments to a P2WSH address that nobody has claimed | On disk, in the outbox, until [their owner comes](../docs/ledger.md#several-nodes) |
| Unspent coins | In memory, and on disk as pages with a log of spends. Spends pay for a sweep that rids both of spent coins. |

A transaction whose inputs are all unspent is taken to be new. So a faucet's caller must not make up a txid that a later spend will have; `quorate faucet` never does.

## Limits

| | limit |
|---|---|
| One call | 16 MiB; 4,096 transactions; 50,000 deposited coins |
| All calls | 256 MiB of bodies, answers and followers' backlogs. Past that, the call that has kept the node waiting longest is dropped. |
| One address | 21 million bitcoin. The faucet refuses more, and another treasury's payment waits for room. |
| Mempool | 512 MiB |
| Distance | A signer takes a feed that is silent for 3 s for lost, so a round trip must take less. |
| Connections | About three quarters of the limit on open files, [kept as a signer keeps them](../docs/configuration.md#connections-and-open-files). A connection counts as unauthenticated until it has sent a whole call. |
| Addresses on a node | No limit. One is stored from its first coin on. Memory holds those in use, those with over 4,096 coins, and up to 8,192 more. |
| Memory | 10 bytes for each unspent coin and about 70 for each txid that has one, and up to half as much again for spent ones that await the sweep. The index keeps up to 360 MiB of filters. Past 134 million txids in history, a new deposit costs [one read](../docs/treasury.md#old-ids). The heap may reach twice the sum. |
| Signature tables | 544 MiB: the fastest for 16 busy 5-of-7 treasuries, and smaller ones for 200 more. Others are checked 8 to 35 times slower. |
| Disk | History is never pruned. A one-input transaction takes about 180 bytes without its witness, and under load about 40 more that are yet to be freed. An unclaimed payment to a P2WSH address adds a key and a value of about 80. An unspent coin takes about 45, or 12 in all if it was minted. |
| Restart | It reads the unspent coins, and no history. See `History` [below](#speed). |

## Speed

Measured on an AMD EPYC virtual machine whose other cores were busy. Allow a node one core for each 15,000 transactions a second. Five minutes at 100,000 a second fill about 7 GiB of disk, before any deposits. With a million coins the process peaks at 1.1 GiB of memory, and each pool of 30 million minted coins adds about 350 MiB of each. Such a pool takes over 2 GiB of memory once most of it is change.

Run each benchmark with `go test PACKAGE -run '^$' -bench NAME -benchtime COUNTx -cpu CORES`. A wait runs from submission until a follower sees the confirmation, less a delay of 1 s. CPU includes the clients.

| benchmark | count, cores | result |
|---|---|---|
| `./internal/chain/verify`, `Verify` | about 16000, 1 | 11 µs for a 5-of-7 input in a call of 64, and 24 µs alone. Without AVX-512 IFMA, about 40 and 50 µs. Without tables, 391 µs. |
| `./internal/chain/node`, `Spend` | 100000, 1 | 15,000 to 23,700 one-input transactions a CPU-second, as other cores allow, with fsync, a million coins and seven followers |
| the same, `Wait/2000$` | 12000, 4 | At 2,000 a second: p50 1.6 ms, p99 2.5 ms |
| the same, `Wait/20000` | 100000, 4 | p50 2.5 ms, p99 4.2 ms |
| the same, `Wait/100000` | 1000000, 8 | p50 5 to 7 ms, p99 23 to 35 ms, on 6 cores |
| the same, `Fund` | 30000000, 2 | 30 million coins in 10 s |
| the same, `History/^1M` | 30000000, 8 | Without signatures, at 100,000 a second for five minutes, from a million coins: 12 µs of CPU a transaction; p50 8 ms, but up to 2.6 s behind while other cores were busiest; 180 MiB of live heap; 0.2 s to restart |
| the same, `History/^30M` | 30000000, 8 | The same from 30 million coins: 13 µs; it averaged 93,000 a second, and so ended 21 s behind; 2.2 GiB; 4.9 s to restart |
