# How the ledger stores coins, and survives a backlog

## One record for each transaction
This was the design up to commit dadfe97. [The next section](#coins-in-memory) replaced it.

The faucet must mint tens of millions of coins in seconds, a spend must stay cheap after tens of millions of transactions, and a restart must load nothing big.

| option | verdict |
|---|---|
| A key for each coin | On paper only: 30 million random inserts to mint, and a second index to know a confirmed txid |
| Numbered coins with a bitmap of the spent ones | On paper only: memory grows with history, and it needs checkpoints and a log of its own |
| **A key for each transaction, holding its unspent outputs** | Chosen. Minted coins share a txid by fifties, and an emptied record remains as the proof that its transaction confirmed. |

A spend is one random read and two random writes. Only the records that the mempool touches are in memory. A block is one write and one fsync for all treasuries.

Minting 30 million coins took 13 s and 94 MB (`BenchmarkFund`). Storage cost 35 µs of CPU a spend over the first 2 million (`BenchmarkHistory`, which skips signatures). A run killed with SIGKILL at 15.5 million had averaged 62 µs and peaked at 744 MiB, and its folder reopened in 0.12 s. So the cost does grow with history, which the choice had not allowed for; the machine was also busier. A longer history has not been run. Moving emptied records out of the live key range is the next thing to try.

## Coins in memory
A fleet's node must take about 100,000 a second for five minutes, on 8 GiB of disk. The records were in the way: every read went through the account's lock and the store's one iterator, one compaction thread rewrote them all, and that cost grew with history. A short run hid it: over 400,000 transactions the old node held 100,000/s on eight cores too.

| option | verdict |
|---|---|
| Keep the records, with parallel reads and a store tuned for them | On paper only: about 20 µs a spend would remain, and the store was being rebuilt for signers, whose keys are not random |
| A cache of changed records, flushed in order, with replay from the last flush | On paper only: bounded memory and a quick restart, for the most code |
| **All coins in memory; only the history on disk** | Chosen (commit 3368b96). It is the option rejected above, less the checkpoints: the history is its log. Pins and record loading are gone. |

| storage alone, `BenchmarkHistory` | records on disk, at 15.5 million | in memory, at 30 million |
|---|---|---|
| CPU a transaction | 62 µs, and growing | 5.9 µs, flat, with the benchmark's own 1 to 2 |
| disk a transaction | about 210 bytes | 163, and each is written once |
| memory | 744 MiB | 4.9 GiB, with 0.3 of the benchmark's |
| restart | 0.12 s | **57 s** |

The last two rows are the price, and they grow with history. We took it because a simulated ledger serves trials of minutes or hours, on machines with more memory than disk. Coins that were only minted are cheap: six pools of 30 million restart in 4.4 s. That was wrong for the default back end, where 2,000 a second get there in four hours, and [it was replaced](ledger-memory.md) before any release.

Paced at 100,000/s for those five minutes, a confirmation was late by 2.2 ms at p50, 7.8 at p99 and 40 at most. Go's map grows a small table at a time, so it needed no replacement. What is serial for one treasury is about 3 µs a spend, nearly all cache misses in that map.

## The faucet and other nodes use one door
A deposit is a list of coins, and the node ignores those whose txid it knows. The faucet derives txids from the caller's key, so a retry mints nothing, and an opening pool's digest can be worked out before any ledger runs. A payment between treasuries is the same call, made from a durable outbox. Two-phase commit was not needed, because the receiver has no reason to refuse.

Payments within one node take the outbox too. That costs them a block, and leaves one path to test.

The crash tests cut the power at a random write or sync. They fail, as they should, with each of three planted faults: no fsync, no check for a known txid, and an outbox that sends before the fsync.

## A backlog collapsed it
The first version checked each call's signatures as it came, and found duplicates only afterwards. In `quorate bench` at 2,000 withdrawals a second, with two cores for the ledger, an outage of 2 s then held throughput at 370 to 1,090 a second for 20 s, with a p99 of 19 s. Every collector sent the same transactions, all copies were checked at once, and the node kept working for callers that had timed out.

Now a call waits for any other that holds the same txid, takes a core in turn, and is dropped if its caller has gone (`turn.go`). In the same change, the small signature tables stopped yielding to other work while they are built, since a restarted node needs them most when it is busiest. The same run then confirmed over 3,000 a second after each outage, with a worst p99 of 4.6 s, on a machine with a load average above 100. The two changes were not measured apart.

## HTTP
Calls are HTTP/1.1 with binary bodies. A framing of our own would save perhaps tens of microseconds a call, and would need its own pooling, cancellation and TLS set-up; it was not tried, and [a profile](ledger-feed.md#not-kept) says that it needn't be. The feed turns chunking off, so that an update is one write.

## Its checks, limits and speed with many treasuries

| rule | verdict when broken |
|---|---|
| No input has a script, and no lock time lies in the future. Any version and sequence will do, and a lock by height or age counts as passed. | rejected |
| At most 100,000 vbytes | rejected |
| Each output only carries data (`OP_RETURN`), or pays an address and is not dust by Bitcoin Core's rule (294 to 546 satoshis for the usual types) | rejected |
| No output is over 21 million bitcoin, nor is their sum without change. | rejected |
| The fee is at least 1 satoshi a vbyte | rejected |
| The mempool has room | rejected, until it has |
| Each input is an unspent coin of one group, confirmed or in the mempool | missing input |
| Each witness holds its address's multisig script and exactly m good signatures: in key order, strict DER, low s, `SIGHASH_ALL` | bad signature |

Every verdict but accepted comes with its reason in words. A transaction that is already in the mempool or confirmed is accepted again without a look at its witness. The first of two conflicting transactions stays.

The signers tell the node which addresses to watch, as their rules grow. It takes a range once three of seven have signed it, so two can neither add coins nor hide them. An earlier payment to such an address then arrives, once. Refusals for funds wait for it.

| damage | what the node does |
|---|---|
| A value in the history | It fails only the calls that read it, with status 503, and logs an error. |
| The index | It stops and rebuilds it, if that loses nothing. The old files stay in `current/replaced/` until you delete them. A lost table can be rebuilt only until the node first frees a volume. |
| Its coins, its latest writes or `state/SYNCED` | It refuses to start, and leaves the files as they are. |

| | limit |
|---|---|
| One call | 16 MiB; 4,096 transactions; 50,000 deposited coins |
| All calls | 256 MiB of bodies, answers and followers' backlogs. Past that, the call that has kept the node waiting longest is dropped. |
| One group | 21 million bitcoin. The faucet refuses more, and another group's payment waits for room. |
| Deposits | 50,000 coins a second to a group of several treasuries, shared among the callers |
| Watched addresses | 250 million on a node |
| Mempool | 512 MiB |
| Distance | A signer takes a feed that is silent for 3 s for lost, so a round trip must take less. |
| Connections | About three quarters of the limit on open files, [kept as a signer keeps them](../docs/configuration.md#connections-and-open-files). A connection counts as unauthenticated until it has sent a whole call. |
| Memory | 10 to 18 bytes for each unspent coin, 70 for each txid that has one, and 11 to 22 for each watched address. Filters take up to 360 MiB, and signature tables up to 544 MiB. The heap may reach twice the sum. |
| Disk | History is never pruned. A one-input transaction takes about 180 bytes. |

Allow a node one core for each 15,000 transactions a second. All figures but those of `ManyAddresses` are from commit 01c4113 or earlier, on an AMD EPYC virtual machine whose other cores were busy. Run `go test ./internal/chain/node -run '^$' -bench NAME -benchtime COUNTx -cpu CORES`.

| benchmark | count, cores | result |
|---|---|---|
| `Spend` | 100000, 1 | 15,000 to 23,700 one-input transactions a CPU-second, with a million coins and seven followers |
| `Wait/2000$` | 12000, 4 | At 2,000 a second, a confirmation takes 2.5 ms beyond the delay at p99 |
| `Wait/100000` | 1000000, 8 | 23 to 35 ms |
| `Fund` | 30000000, 2 | 30 million coins in 10 s |
| `ManyAddresses -treasuries 10000` | 1, 4 | 11 s to watch 10 million addresses, 12 s to put 30 million coins on them, and 1.8 s to restart |
| `History/^30M` | 30000000, 8 | With 30 million coins, 2.2 GiB of memory, and 4.9 s to restart |
