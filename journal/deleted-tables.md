# A salvage deleted whole tables

**Found by** an independent tester of the libraries. One bit in Pebble's `MANIFEST` at each signer of a group from 0.1.0 left all seven `recovering`, and all 21 tables deleted, though each was whole.

**Cause.** The salvage read the old index only through `pebble.Open`, took its failure for an empty index, and then removed the old folder. Pages whose volumes were reclaimed, or never had one, were only in those tables.

**Fix.** The salvage reads the tables themselves, and merges them by their sequence numbers. The manifest only tells it which are leftovers. Where a table has lost a stretch of keys, an older table's entry is used only if the audit can check it. An old `Intact` must not come back.

We then read every place that removes, swaps or overwrites stored data:

| place | what it could lose | now |
|---|---|---|
| The swap after a salvage | The old state or log, before anybody had checked the new one | They move to `replaced/`. The scrub deletes that once the signer is ready, intact and undamaged. |
| The rebuilt state's first start | It zeroed the tail of a volume that the old folder shared by a link | A rebuilt state begins a new volume. |
| Any start, the ledger node's too | Pebble deletes the tables that a shortened manifest doesn't list, and format 1's logs, before the store has counted the batches | The index is opened read-only first. Unlisted tables may go only if the volumes lead soundly from the index's end to the mark. |
| A second set-aside | The first one | `damaged.2` and so on |
| The audit | Whole pages whose entries in the state's manifest were lost | The entries are made again from the pages, and kept if the certificate agrees. Otherwise the pages stay for the copy to judge. |
| The audit, during an installation | The staged copy, with the old state half overwritten | The installation is finished first. |
| A `state.new` beside a sound state | Nothing, but its links pinned volumes | Any start removes it. |
| Reclaiming, pruning, a copy, founding, the file of filters | Nothing: each follows a sync or a check, or removes only a draft | Unchanged |

**Wrong guesses.** Holding Pebble's deletions back until the checks pass looked simpler than a second opening. But a failed start would still flush new tables, whose sequence numbers overlap those of the unlisted ones. And `SSTables` fails if a listed table is missing, even with the consistency check off, so a missing table's range is unknown. A test caught an old value coming back that way.

**Tests.** `rebuild_test.go` in the store flips, cuts, zeroes and removes the manifest of a folder with reclaimed volumes, and wants every key back. `TestAManifestIsMendedFromThePages` and `TestAnAuditDeletesNoPageOnTheWordOfAnUncertifiedManifest` cover the audit. The tester's script passes.

**Cost.** Each start opens the index twice. Replaced files can take as much disk as the state, for up to six hours after the repair, and set-aside disks stay until an operator deletes them.

**Left.** The ledger node refuses a damaged manifest and keeps its files, but has no command that rebuilds them. If the manifest is lost just after a crash that deleted only some of a compaction's inputs, an old entry can win. The audit catches that for pages, but not for the signer's own keys.
