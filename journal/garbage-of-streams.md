# One key's streams took 830 MiB again

**Found by** the script of [an earlier find](memory-of-streams.md). 3,200 streams over 800 treasuries took a signer from 382 to 1,214 MiB.

**Cause.** It was garbage, and no leak. With all streams open, the live heap was 115 MB and the stacks 61 MB. The collector lets the heap grow to about five times that, within `memory_mib`, whose default had risen to 1,600. The streams allocated 36 GB, and what is allocated during a collection counts as live. For each event of a shared transaction, the signer listed all that transaction's requests, only to count them. That was 46% of the garbage. Each stream's own copy of a page was 14%.

**Fix.** The fee's share comes from the count. A stream that gets a whole page shares it. The signer now goes from 377 to 914 MiB, on the same idle cores.

**What remains.** An open stream takes about 30 KB, and a signer under such load still uses much of its `memory_mib`.

**Test.** `TestAnEventCostsNoMoreForTheOthersInItsTransaction`.
