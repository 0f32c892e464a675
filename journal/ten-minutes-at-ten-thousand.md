# Ten minutes at ten thousand a second

**The problem.** Five one-core signers should hold 10,000 requests a second for ten minutes, with backups and a p99 under 1 s, while the other two return. Runs of 15 s in memory said 14,000. The first long run, at c2fd55b9, gave 7,519 a second and a p99 of 492 s.

```sh
printf 'at_ms,action,target,arg\n0,kill,5 6,\n480000,restart,5 6,\n' > faults.csv
quorate bench --answers=false --treasuries 10000 --skew 10000 --coin-skew 1e6 --total-coins 3000000 --addresses 1000000 \
  --signer-cores 1 --rate 10000 --duration 600s --backup --faults faults.csv
```

Unless it says otherwise, each figure here is from one run of two or three minutes, on ten cores of a busy AMD EPYC virtual machine. Shares of a core are by `perf`, and are steadier than waits. [The manual](../docs/performance.md) has the latest long runs.

## The cause

It was the backup's saves. Without backups the same build held 9,997 a second.

A coin that is taken from a tray changes a segment of 64 trays, so a save rewrote much of the state. Each segment was a file with two fsyncs, and most had under 16 KiB. A save was due after at most 128 MiB of log, however large the state had grown, and ran without a rest once half of that had gone by. Backups took 13% of a signer's time at 45 s, and 22% at 150 s. From then on the rate was mostly under 9,000.

The store's upkeep had the same shape. Saves, reclaiming, compactions and merges of the index of ids shared one floor of 4% of a core, and needed about 11%. Work that falls behind stops resting, for a time that grows with the state. With five signers, each one's pause is the group's.

**The workload is sound, and is unchanged.** It brings deposits worth what is paid, which is 2.2 for each withdrawal (computed). Amounts have a long tail, so by chance a treasury of middling size runs low. Its large requests are then refused for lack of funds. Once it has only small coins, they fail with `fee_limit`, which records nothing and is not final. The benchmark counts such a row as unknown, and now logs the first few. Both that it logged were of this kind.

## Each change by itself

| change | gain |
|---|---|
| **A save gets a fixed amount of work for each byte of log**, and spends it evenly. The next is due once the log has paid for the last. | Backups fell from 22% to 15%, and the rate rose from 9,048 to 9,850 |
| **Segments share objects of 1 MiB** (plan 7). A catalog says where each is. A pack is kept while half of it is in use. | Writing a save's objects fell from 6.7% to 0.7%, and backups to 9%. With the next row, the p99 fell from 12.6 s to 2.3. |
| **Every fsync of the store gives the core away first.** One that didn't kept all other work waiting for up to 2 ms. | The core had stood idle behind those for about 4% of the time |
| A batch's stand-ins are picked once for each set of absent signers, and not at every deadline of any batch | That had taken 2.4% in a backlog |
| **A large checkpoint is frozen for peers only once it is written.** While a signer was away, the loop had waited for the whole write. Its sync waits for that too. | The longest pause fell from 239 ms to 81 and 102 |
| Rounds lengthen to a third of the quiet owners' backlog, and not an eighth | The standing backlog for a given pace is 3/8 as long (computed) |
| Up to 256 volumes stay open, and not 3. A template's owner is found by its treasury's number. An idle account's wallet isn't read. Buffers are kept. | About 0.4%, 1%, 0.5% and 0.5%, by the profile before |
| Reclaiming and saves have floors of their own. The index is surveyed after a quarter's growth, and not an eighth. A returning signer is served with a twentieth of a core, and not a sixth, while new work waits for over 80 ms. The default memory goes up to 1,600 MiB. | Only measured together, in memory, with the checkpoint's row and 1,700 MiB. The p99 fell from 0.68 s to 0.51, and during the return from 1.10 to 0.44, with four times the coins. |

**The price.** A backup can take twice the state's room, and its log can grow about as large as the state. A restored signer replayed 342 MB of it in 12 s. That first took 2.4 GiB, since a start kept every checkpoint of its history in memory. It now stores them as it goes, in 1.2 GiB.

## Where the time goes

Percent of one signer's core, with five signers and 10,000 a second offered. "Before" is 176e5dc2 on a disk, at 150 s. "After" is 831a0856 in memory, with 12 million coins and 1,700 MiB. A disk adds about 2 to the backup's row.

| | before | after |
|---|---|---|
| confirmed a second, over the run | 9,048 | 9,963 |
| typical wait, and slowest 1%, s | 0.95, 38.5 | 0.14, 0.51 |
| signatures and nonces | 18 | 26 |
| markers and signature hashes | 3 | 4 |
| the plan | 15 | 17 |
| saving accounts, checkpoints and the store | 8 | 4 |
| the backup, and syncing the log | 20 | 7 |
| rounds: the loop, links and Ed25519 | 12 | 16 |
| API, cosigner, follower and ledger | 9 | 9 |
| garbage, and the rest | 4 | 3 |
| idle | 11, with a backlog | 13 |

Rounds take whatever is spare: there were about 65 a second here, and 20 in overload.

**The limit.** Each of five must sign every input. That and the markers take 30 µs a request on this machine, and the least for the rest is taken as 8, as estimated for one treasury. So a core could carry 26,000 a second (computed). Offered 22,000 for 65 s, with backups in memory, it carried a steady 14,500, at 1.8 times the least cost. No signer took over 1.3 GiB. The quietest 9,000 treasuries had a p99 of 11 s, and the busiest ten 69.

**Why the last were last.** A checkpoint stops every signer for 40 ms, and each then takes 90 ms to write it. A collection takes 110 ms with its sweep, at each signer in turn. The backlog from those drains at the rate that is spare.

## Against release 0.6.0

Thousands a second at 831a0856, in turn, for 15 s in memory. Every audit passed.

| case | offered | now | 0.6.0 | ratio of the medians | aim |
|---|---|---|---|---|---|
| five signers | 24 | 16.8, 16.1, 16.1 | 11.5, 11.6, 13.1 | 1.39 | 1.3 |
| vector signing | 46 | 32.7, 36.5, 37.4 | 24.2, 26.8, 29.3 | 1.36 | 1.5 |

The earlier ratios were taken on another kind of processor, so not all of the difference is these changes. At 2,000 a second the p99 was 98, 36 and 38 ms at 373ac0e4, against 33, 35 and 41 at 176e5dc2. Beside `--flood 20000` the quietest treasuries' was 115 and 97, against 102 and 115.

## What stands in the way

- **A disk that others use.** In two runs the kernel throttled writes, and a sync took 100 to 300 ms. There were then one to three rounds a second. They gave 6,937 and 9,342 a second, with a p99 of 65 and 22 s. A signer and its backup write 2 KB for each request.
- **Slower cores.** On a quiet host without IFMA, 373ac0e4 held 10,000 a second for ten minutes, but with a p99 of 9.2 s, and up to 37 s at the return. That was before the table's changes to checkpoints and floors.
- **The plan waits for memory.** With vector signing it takes 40% of a core with its saves, and no function has over 3%. An epoch visits each woken account five times, and most were woken only by a deposit. Letting those sleep would save about 4% (estimated).
- **Changed and lasting pages share volumes**, so reclaiming copies most lasting pages once. That was 3% in a long run on separate machines.

## What was tried, and wrong guesses

| try | result |
|---|---|
| More patience for signatures while no spare signer is up | Timeouts in overload stayed at 10 to 55 a second. Taken out. |
| Packs of neighbouring segments, found from the manifest alone | Not built. It needs no catalog, but would read two or three times as many small segments (estimated). |
| One sync of the folder for many objects | Not built. It would have saved 30% of an object's cost (computed). |
| Longer rounds with vector signing | Not built. Epochs already hold those to 15 a second. |

We had suspected the deposits, the compactions, and small treasuries that pay from change. In three minutes without backups, none of them slowed the group down.

The change to checkpoints first asked the store whether it was writing even while the plan was lent, which is a data race on several cores. A review found it. The runs here had one core a signer, and so no loans.
