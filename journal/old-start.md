# An old group was slow after its start

**Problem.** With 500 million ids and 30 million coins, on an idle machine, the first 20 s at 2,000 a second had a p99 of 973 ms, and the rest 61. Offered 38,000 a second for 25 s, the group paid 65% of what a new one did. The target is 90%.

## Two causes

Profiles of a signer with 100 million ids showed both. Neither comes from the invented past: both follow every opening of the state, so a restart has them too.

| | share of a saturated signer's first 10 s | afterwards |
|---|---|---|
| The survey for absent segments | 28% | 4% |
| Reading the id filters | 14% | none |

**The survey** asks the disk for the first key of each settled segment. A scan reads 64 KiB of neighbouring values before it shows a key, and that loop never rested. A signer without a backup has all those segments, 122,000 at 500 million ids, and surveys every hour. It now scans only up to the key that it expects, and further if that is missing. It rests like other upkeep, so health says for longer that it has yet to check its old records.

**The filters** were read a chunk at a time by the look-ups that needed them, after `ready`. They are now read when the state is opened, before the signer takes part. Reading them in the background was not built: on one core the first requests would still wait for them.

**Wrong guess:** that the filters were all of it. They were the smaller part at full load.

## Results

`quorate bench --signer-cores 1 --answers=false --coins 1000000 --duration 8s --past-ids 100000000`. The two changes were timed only together, and the start is in every figure.

| 2,000 a second, one run | before | after |
|---|---|---|
| p50, ms | 1,229 | 37 |
| p99, ms | 2,918 | 82 |

| `--rate 38000` | confirmed a second | for each core-second |
|---|---|---|
| new group | 27,372; 16,455; 19,161 | 4,135; 2,833; 3,033 |
| old, before | 16,722 | 2,590 |
| old, after | 25,166; 12,896; 16,270 | 3,673; 2,675; 2,879 |
| old, after, with half the memory for filters, so that it reads the file | 25,145; 9,606 | 3,713; 2,224 |
| new, with 8 million coins | 23,848 | 3,654 |

So the first round went from 61% to 92%. The other two gave 78% and 85%, while the rest of the machine had a load average of up to 376. The full size was not run here.

What is left is the index: `Find` takes 3% of the core with all filters in memory, and 1% in a new group. With the file it takes 9%, and starting its reads 5% more, so **90% is in doubt past 134 million ids**. Those `readahead` calls are wasted on a file that the kernel has cached, and are the next thing to try. Many coins cost too, in the one run above, so compare groups with equal pools.
