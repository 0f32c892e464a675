# A bad bit in the index's manifest hid deposits

**Found by** an independent tester of Bitcoin. Three signers in turn got one bad bit in `MANIFEST-*`, and health passed. A deposit was then never listed, and a withdrawal that it covered was refused.

**Cause.** Pebble takes a bad record for the end of its manifest. It dropped the table that the record listed, and replayed the newer log. That had the head, and no addresses. [The first fix](misread-entries.md) knew only a missing manifest. Both come from one wrong belief: that a head which can be read proves the steps before it.

**Fix.** Each step stores its number in the batch with its changes. A start counts those, and an index with a gap is derived again. Pebble loses whole batches, whichever file is to blame, and its tables have checksums.

| option | why not |
|---|---|
| Read the manifest to its last byte | One that was cut between two records passes, and so does a lost log. |
| Look for the first and last range's keys | It misses a gap between them, and lost coins. |
| A digest of all keys in the head | Each write would need a read, and each start would read every address. |

None of those was built. My first test passed without the fix: after three runs a compaction had deleted the old tables, and Pebble noticed that itself. It takes two.

**Cost.** A key of 9 bytes for each block, which a start reads.

**Test.** `TestAnIndexThatLostStepsBelowItsHeadMissesNoDeposit` removes, cuts and damages the manifests and the log.
