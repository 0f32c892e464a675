# How the ledger stores coins, and survives a backlog

## One record for each transaction
The faucet must mint tens of millions of coins in seconds, a spend must stay cheap after tens of millions of transactions, and a restart must load nothing big.

| option | verdict |
|---|---|
| A key for each coin | On paper only: 30 million random inserts to mint, and a second index to know a confirmed txid |
| Numbered coins with a bitmap of the spent ones | On paper only: memory grows with history, and it needs checkpoints and a log of its own |
| **A key for each transaction, holding its unspent outputs** | Chosen. Minted coins share a txid by fifties, and an emptied record remains as the proof that its transaction confirmed. |

A spend is one random read and two random writes. Only the records that the mempool touches are in memory. A block is one write and one fsync for all treasuries.

Minting 30 million coins took 13 s and 94 MB (`BenchmarkFund`). Storage cost 35 µs of CPU a spend over the first 2 million (`BenchmarkHistory`, which skips signatures). A run killed with SIGKILL at 15.5 million had averaged 62 µs and peaked at 744 MiB, and its folder reopened in 0.12 s. So the cost does grow with history, which the choice had not allowed for; the machine was also busier. A longer history has not been run. Moving emptied records out of the live key range is the next thing to try.

## The faucet and other nodes use one door
A deposit is a list of coins, and the node ignores those whose txid it knows. The faucet derives txids from the caller's key, so a retry mints nothing, and an opening pool's digest can be worked out before any ledger runs. A payment between treasuries is the same call, made from a durable outbox. Two-phase commit was not needed, because the receiver has no reason to refuse.

Payments within one node take the outbox too. That costs them a block, and leaves one path to test.

The crash tests cut the power at a random write or sync. They fail, as they should, with each of three planted faults: no fsync, no check for a known txid, and an outbox that sends before the fsync.

## A backlog collapsed it
The first version checked each call's signatures as it came, and found duplicates only afterwards. In `quorate bench` at 2,000 withdrawals a second, with two cores for the ledger, an outage of 2 s then held throughput at 370 to 1,090 a second for 20 s, with a p99 of 19 s. Every collector sent the same transactions, all copies were checked at once, and the node kept working for callers that had timed out.

Now a call waits for any other that holds the same txid, takes a core in turn, and is dropped if its caller has gone (`turn.go`). In the same change, the small signature tables stopped yielding to other work while they are built, since a restarted node needs them most when it is busiest. The same run then confirmed over 3,000 a second after each outage, with a worst p99 of 4.6 s, on a machine with a load average above 100. The two changes were not measured apart.

## HTTP
Calls are HTTP/1.1 with binary bodies. A framing of our own would save perhaps tens of microseconds a call, and would need its own pooling, cancellation and TLS set-up; it was not tried. The feed turns chunking off, so that an update is one write.
