# Treasuries with many requesters outgrew the memory target

**Found by** a tester, on real processes. With 8,000 treasuries that each named the same 256 requesters, every signer took over 1,100 MiB with `memory_mib = 900`, and payments stopped for up to 22 s.

**Cause.** The cache of treasuries counted them and their listed addresses, but not their requesters, volume windows or votes. And the index of keys kept a listing and a name for each key in each treasury.

**Fix.** The cache counts estimated bytes, and may take about a quarter of the heap, or 128 MiB if that is more. A bound alone would have had a signer decode such policies again and again, so treasuries whose policies and keys are equal share one copy. The index of keys keeps runs of neighbouring treasuries, and each name and list of keys once. Such a treasury took 26 KB there, and now takes under 1 KB. Nothing that is stored or agreed has changed.

In the tester's case the smallest signer took 632 MiB at rest, garbage included, and the longest wait was 4.8 s.

**What remains.** The index of keys is no cache, so it grows with the number of *different* keys in a group. A limit on those would refuse votes that earlier releases allowed. A policy's page also keeps every requester's key that it ever listed, since each stays bound to its name.

**Tests.** `TestTheCacheOfTreasuriesKeepsToItsBytes`, `TestTreasuriesWithTheSameRequestersTakeLittleMemory` and `TestTreasuriesThatShareAPolicyKeepTheirOwnLimitsAndChanges`.
