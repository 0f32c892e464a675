# Cold accounts

**Problem.** At 2,000 a second, planning cost a signer 62 µs for each request among 10,000 treasuries. [The floor](tills-and-trays.md#the-floor) had allowed an account 8 misses of the cache a visit. But an account has about 3 KB, and points to a dozen more objects. A request and its deposits visit one about eight times, and the misses came one after another. The costliest line of the profile read seven empty lists of approvals.

| change | why |
|---|---|
| Fetch the whole account when it is woken or saved, and then what it points to | The misses overlap. |
| Make approvals, empty sets and the index of a few names only when needed | Fewer misses, and fewer objects to mark. |
| Replace the map of pending writes after a large flush | Each epoch went through a map that was as large as the opening deposits had made it. That was a tenth of the plan. |
| An early flush leaves out the accounts in use | They were saved again within a few epochs. |
| Checkpoints come up to four times more rarely, from 1,536 treasuries | Each stores nearly every active account, so three a second took 14% of a signer at full load. |
| Count the active treasuries apart from the unsaved ones | Each flush reset the count, and so switched trials on. They took 3% at full load. |
| Derive a marker from signed digits of 12 bits, and remember it until assembly | 22 additions in place of 32, for a table of 3 MB. |

The first three together took `BenchmarkTreasuries` from 41.5 to 34.1 µs of planning, from 148 to 136 MiB, and from 172 to 100 ms to open. That is one pair of runs, side by side. In traces, the longest early flush fell from 13 to 1.4 ms, and a collection from about 170 to 130 ms. The others were not timed alone.

Digits of 13 bits save two more additions, but every command that derives an address would build a table twice as large.

**Not built: saving accounts only when a checkpoint is near.** It halves the saves, but crowds them into a quarter of the time. The tail is set by the worst stretch.

## All together

Single runs of 15 s on cores of their own. The rest of the machine was busy, at a load average of 25 before and 60 after. They include [checkpoints in steps](checkpoints-in-steps.md) and [pledges](pledges.md).

| the quietest class | before | after |
|---|---|---|
| 2,000 a second: p50 and p99, ms | 50 and 147 | 31 and 82 |
| beside `--flood 20000` | 155 and 310 | 80 and 166 |
| paid a second meanwhile | 9,500 | 12,500 |

In the later run at 2,000 a second, the two longest gaps between blocks were stalls of the shared disk, of 55 and 68 ms.

## One job for an epoch

The trace showed 5,000 calls to sign in 1,700 epochs. Quiet treasuries share a queue only once four queues exist, and queues end when they are empty. So in each epoch some began queues of their own. They now keep to the common queue once it has been needed. In one pair of runs, a signer's CPU fell from 0.63 to 0.59 cores and the p50 from 30 to 27 ms. The p99 was 67 and 74.

## Full load is still half

Single short runs, one after the other: 11,300 a second of 16,000 offered, and 12,300 of 32,000. One treasury paid 24,800. So more load did not lower the rate there, but the aim of 70% is missed.

| µs for each request, from the profile | |
|---|---|
| signing | 19 |
| deriving markers | 9 |
| planning and saving accounts | 23 |
| all else | 26 |

One treasury takes 34 in all. The earlier floor allowed 2.5 µs for markers, which [the library](markers-by-the-library.md) can't reach. With 9, the floor is 16.5 µs on top, and the roof 67%. No other single part is over 3 µs. Digits of 16 bits would save 2 µs, for a table of 33 MB.

**Left open.** In such an overload the busiest treasuries wait least: 0.7 s at the median, against 3.6 s for the quiet ones. Each has a lane of its own, while all quiet ones share one.
