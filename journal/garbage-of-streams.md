# One key's streams took 830 MiB again

**Found by** the script of [an earlier find](memory-of-streams.md). 3,200 streams over 800 treasuries took a signer from 382 to 1,214 MiB.

**Cause.** It was garbage, and no leak. With all streams open, the live heap was 115 MB and the stacks 61 MB. The collector lets the heap grow to about five times that, within `memory_mib`, whose default had risen to 1,600. The streams allocated 36 GB, and what is allocated during a collection counts as live. For each event of a shared transaction, the signer listed all that transaction's requests, only to count them. That was 46% of the garbage. Each stream's own copy of a page was 14%.

**Fix.** The fee's share comes from the count. A stream that gets a whole page shares it. That spares garbage, but lowers the peak little: it was 914, 1,028 and 1,138 MiB in three runs on idle cores.

**What remains.** The script allows 1,024 MiB, so it still fails in most runs. The peak follows `memory_mib`, and not the streams. With 900, it was 697 MiB before the change, and 670 and 701 after. Midway through a run the live heap is 140 MB and the stacks 51 MB, and no part has over 16 MB. Each start also draws the collector's allowance, from 338 to 450% of those, which by arithmetic moves the peak by about 200 MB. Two later runs took 994 and 1,117 MiB. Collecting more often would meet the script's figure, but that default was [raised for speed](overloaded-rounds.md#on-a-quiet-machine-and-more-memory).

**Test.** `TestAnEventCostsNoMoreForTheOthersInItsTransaction`.
