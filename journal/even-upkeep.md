# Even upkeep, and a return that ends

**The problem.** Five one-core signers at 10,000 a second, with 30 million coins and backups, fell behind for minutes at a time. The worst fall came when the other two returned. Nobody had traced either.

```sh
printf 'at_ms,action,target,arg\n0,kill,5 6,\n200000,restart,5 6,\n' > faults.csv
quorate bench --answers=false --treasuries 10000 --skew 10000 --coin-skew 1e6 --total-coins 30000000 --addresses 10000000 \
  --signer-cores 1 --rate 10000 --duration 280s --backup --faults faults.csv
```

Each figure here is from one run, on an Intel virtual machine that other jobs kept busy. The same signatures took from 30 to 50% of a core as those came and went. **So trust the shares of a core and the counts more than the waits.** The data was in memory, but for the backups of the two that return. Ten minutes did not fit there. The trace was `perf` at 99 Hz for the whole run, cut by signer and by time. Every audit passed.

## The causes

**Upkeep was cheap, but lumpy.** Reclaiming and compactions took 2 to 3.5% of a core in the mean. But reclaiming ran at its floor of 8% for a quarter of a minute, and its moves then called for a compaction at 4%. Each signer did that at times of its own, and five go at the pace of the busiest. So the group paid over twice the mean, and at times 21%. Reclaiming's own moves also counted as the growth by which it was overdue.

**A returning signer's copy kept beginning again.** A signer at its limit serves with a twentieth of its core, and is a second late now and then. The copier took each late peer for one that lacks the state. When too few were left, it began with a later state, and fetched again the 250 MB or so that had changed. After a copy, one late chunk of history called for another. Meanwhile the five paid about a tenth more, and got no help.

**Each chunk of history read on to the next stored certificate,** which is up to 16 MB ahead. That took 3% of one signer, and doubled its garbage.

**The scrub hurried every checkpoint's write.** Any use of the store has the rest of that write done in one go, and each step of the scrub used it twice. So while a pass ran, all signers stopped for about 120 ms after each checkpoint.

## Each change by itself

| change | before | after |
|---|---|---|
| **A floor starts low, and doubles for each quarter of its allowance by which the work is late.** Reclaiming and compacting, at the busiest signer of each 5 s: mean, and most. 10 million coins. | 5.3%, 12.9% | 3.6%, 6.7% |
| **A copy keeps its state while honest peers are only late**, and only a refusal starves a replay. In overload: copies begun, and time until ready. 10 million coins, 60 s away. | 5, and not before the load ended | 1, and 24 to 29 s |
| The scrub and the backup's save wait for a checkpoint's write: its most in any quarter of a second | 40% | 20%, with checkpoints twice as often |
| Reclaiming looks a value up again only if the owner has written since | 0.39% | 0.03% |
| A large index is flushed at every other volume, with a floor and an allowance that fit. Compacting, with a checkpoint every 4 s. | 2.8%, at 11,000 a second | 1.6%, at 10,000 |
| A snapshot keeps its iterator: `BenchmarkScanOfSegments`, in turn, µs | 15.0, 18.2, 12.9 | 13.5, 13.4, 10.1 |
| A chunk of history takes its links from the last chunk's certificate | | Not timed alone. A test counts the reads. |
| While new payments wait for the core, reclaiming may fall one more allowance behind | | Not timed alone |

**The price.** Near the limit, volumes are freed later. At the end of the runs below the state took 3.5 to 3.9 GB against 3.2 to 3.4. With a large index, a start replays up to two volumes and not one. If all holders of a large state vanish at once, a copy waits about 16 s before it takes another.

## Where the time goes

The command above. "Before" is 7dde61c9. "After" is 0ff14976, which also has other work on the plan, signing and checkpoints. The machine was slower for the second, as the signing row shows. Shares are percent of a core, as the mean of the five.

| | before, five | before, in the return | after, five | after, in the return |
|---|---|---|---|---|
| confirmed a second | 9,948 | 8,956 | 9,954 | 10,101 |
| typical wait, and slowest 1%, s | 0.28, 2.8 | 1.6, 51.6 | 0.35, 3.1 | 0.82, 6.0 |
| signatures, nonces and markers | 40.1 | 38.6 | 43.9 | 42.8 |
| the plan | 17.5 | 19.8 | 17.4 | 18.0 |
| loop, links, API and the rest | 17.0 | 18.8 | 16.2 | 16.2 |
| saving accounts, sealing and writing checkpoints | 3.6 | 4.4 | 4.9 | 5.2 |
| reading the store | 1.8 | 2.3 | 2.3 | 2.9 |
| reclaiming and compacting | 3.5 | 3.9 | 3.3 | 4.2 |
| the backup's saves and log | 4.6 | 4.0 | 4.4 | 4.5 |
| collecting garbage | 1.5 | 2.9 | 1.3 | 2.0 |
| serving the two | | 3.2 | | 2.3 |
| idle | 10.3 | 2.2 | 6.4 | 1.9 |
| reclaiming and compacting at the busiest signer: mean, and most | 8.4, 21.2 | | 5.5, 10.1 | |
| copies that one signer began, and seconds until it was ready | | 6, and 91, after the load had ended | | 1, and 72 |

The whole runs had a p99 of 40.6 and 3.7 s. In a quieter quarter of an hour, with only the first of the changes to the copier, 10,500 a second for 320 s had a p99 of 0.81 s, and the two were ready in 15 s.

**The limit.** Signing alone would allow 23,000 a second on cores as slow as these (computed), and they carried little over 10,000.

**Why the last were last.** The signers had no time to spare, so a slower spell of the machine left a backlog. The ten busiest treasuries take most of it: their p99 was 5.8 s, and that of the quietest 9,000 was 1.8.

## What stands in the way

- **A signer without slack still falls behind.** A tenth more for half a minute is three seconds of work.
- **A checkpoint stops all signers at once,** for about 70 ms. A collection takes about 170 ms of one signer every 8 s, and the others partly wait for it.
- **Reclaiming walks the whole index twice in a pass.** That is two thirds of its cost. With a backup the store is kept three quarters full, so it is nearly always at work.
- **Compactions still swing,** since lateness begins at zero in each cycle, and grows a flush at a time.
- **Serving got about half of its floor.** A rest probably ends late on a busy core, and nothing credits that. The last 50 MB of a copy took 15 s, which was not traced.

## What was tried, and wrong guesses

| try | result |
|---|---|
| Only another holder for the manifest, when its source fails | This was my first guess at the restarts. It is kept, but a signer still began five copies. Logging each closed query showed that segments and offers timed out. |
| No rest while work is behind its schedule, as for saves | Not built. The store grows a checkpoint at a time, so each would start a burst of about 270 ms at all signers (computed). |
| A floor that follows each kind's recent use | Not built. It knows no deadline, and from 1% it would take longer than a pass may (computed). |
| One walk that both moves and surveys | Not built. It would save up to 0.7% of a core, and free each volume a pass later. |
| Separate volumes for lasting pages | Not built. All moves together are 0.65% of a core. |

We had also suspected the merges of the index of ids, and the backup's saves. The file of filters was never written in these runs, and saves took a steady 2%.
