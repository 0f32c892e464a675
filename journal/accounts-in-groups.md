# Saving accounts later, and fetching them in groups

**The problem.** Among 10,000 skewed treasuries at full load, a signer on one core took about 80 µs for each request. A profile gave 31% to planning, 10% to saving accounts early, and 11% to checkpoints, the store and garbage. No function of the plan had over 2%. The costliest lines were loads from memory: a map of accounts, the first field of each, and the pages of a checkpoint's segments.

Counters in a signer showed why. In two seconds there were 130 epochs, 35,000 wakes, 17,000 saves and one checkpoint. So each head was saved about twice for each time that it was stored, in small batches that each found their segments cold. An epoch woke 270 accounts of 2.5 KB, which with what they point to is the whole of the processor's second cache.

## What was built

Nothing that is derived or stored changes, so all plans gain, and there is no migration.

| change | share of a signer, before and after |
|---|---|
| Save an account after 64 quiet epochs, not 8, or after 8 once half the cache is unsaved. Look a segment up once for a run of its keys. | Early saves and flushes: 9.3% to 4.7% |
| A table by number in place of the map. Fetch the accounts of 32 or 64 items together, a level of pointers at a time. Tell from an account's own list whether it has moved in a page of events. | Planning: 25.9% to 23.9%, at a rate that is 9% higher |
| Pass over the lines of an account with no request, and add up totals without lists of pointers | Ending an epoch: 1.9% to 1.3% |

The first two rows are from one pair of runs, in which the rate went from 13,210 to 14,464 a second. They were timed only together, and are told apart by the profile. Two earlier pairs, on cores that other work disturbed, gave 0.87 and 1.00 times the rate. `BenchmarkTreasuries -per-epoch 150 -per-checkpoint 21000` went from 25.6 to 23.6 µs in one pair. It shows less, since nothing empties the cache between its epochs.

A count of epochs suits any load. At full load 64 epochs take a second, so most heads wait for the flush, which takes about as long as two epochs. At 2,000 a second they are short, and the flush finds few. There the quiet treasuries' p99 was 43.5 and 44.7 ms before, and 42.3 and 38.3 after. Beside a flood it went from 110 to 100 ms, in one pair. Those builds also differ by other work of the same hour.

The planted bug `flush-misses-last-accounts` fails at least 7 of the first 16 seeds with many treasuries.

## The index of ids

An old group made two calls of `readahead` and one `pread` for each new id, even when the kernel had the row. Now a read that never waits comes first, and its row is remembered until the epoch. A file system that can't say what is cached, such as tmpfs, keeps the three calls.

It was timed with 60 million past ids and the memory for filters cut to 44 MiB, so that the file was in use. Among 10,000 treasuries, single runs paid 11,798 a second before and 12,158 after, where a new group paid 12,957. That is 91% and 94%. The index went from 5.5% to 4.7% of a signer. **Nothing ran with 500 million,** where more runs give more false alarms, and the store has more to compact.

Mapping the file would save the remaining call, which is 2.5% of a signer. But the file, 1 GB at 500 million ids, would count as the signer's memory, and a bad sector would be a signal in place of an error. It was not built.

## Against release 0.6.0

These include the markers in the lanes, and all else that had changed. The machine was busy, and one program's rate drifted by 20% between runs.

| case | ratios, in turn |
|---|---|
| seven signers | 1.30 for an earlier build; then 1.22, 1.18 and 1.03 |
| five signers | 1.08, 1.08 and 1.16 |
| seven, with backups | 1.03 for the earlier build; then 1.09 and 1.07. The result of one more pair was deleted unread. |

So the aim of 1.3 is not met. With backups, writing and exporting them took about 9% of a signer.

## What is left

Signing and markers are a third of a signer, so three times the rate would leave nothing for all else. The plan is still a quarter, and flat. These were estimated from the profile, and not built:

| change | gain | why not |
|---|---|---|
| Mark a taken coin without rewriting its tray | 1.5% | It needs a new stored form, and the read of the tray stays. |
| Take a busy pool's inventory only when it is saved | 1.5 to 2.5% | The same. Inventories are a third of the bytes that are hashed. |
| Checkpoints half as often | 2% | A restart replays twice as much. |
| Let votes wake no account | 1.3% | Each treasury's totals count its committed requests. |
| Share one policy among treasuries that have the same | under 2%, and shorter collections | Tenants with their own keys gain nothing. |

**Wrong guesses.** We expected the first touch of an account to be most of the plan's cost, and a new stored form to be needed for the saves. The first touch was 5% of a signer. Half of the saves' cost went by changing only when they happen.
