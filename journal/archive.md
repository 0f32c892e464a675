# Old records leave the disk, and a copy omits them

**Problem.** A signer grew by about 430 bytes a request, and an empty one copied all of that before it signed. With [the horizon](horizon.md), no epoch needs old records, events, deposits or fees.

## What says that a segment is absent

| option | verdict |
|---|---|
| The signer stores marks of what it has evicted | A lost mark turns an absence into damage. A copy and a restore each need marks from elsewhere. Not built. |
| **The state has one certified page of settled ranges** | A settled segment with no page on the disk is absent. A copy or a restore fetches that page first, and omits what it covers. |

A quick start, a lost object, a moved backup and a removed one are then one case: a segment that the signer has nowhere. A survey finds those, the peers give them, and health fails meanwhile. So no new standing was needed for a signer that lacks its past.

- **A later copy can be of an earlier state.** The disk then lists a segment with the right hash and no pages, which that state still needs. A copy therefore stores where anything may be absent, and looks at the pages there.
- **The archive is a kind of object of its own.** A save lists and sweeps `segments/`, and would otherwise list 122,000 names at 500 million requests.
- **A retry that meets an absent record goes into a block**, as if it were new. Had it waited for the record first, the new ids of its batch would wait for the archive.
- **A read begins again after each recall.** A quiet treasury's list can need a segment for each row, which is quadratic on the loop. So a list ends its page after 32 old segments.

## Growth

`BenchmarkGrowth`, one run each: a real store, ids of 32 characters, and more deposits than payments. It evicts directly, with no backup behind it.

| million requests | 4 | 12 | 20 | 28 | 32 | bytes a request |
|---|---|---|---|---|---|---|
| live, MB | 461 | 711 | 966 | 1,210 | 1,337 | 31 |
| on disk | 909 | 1,460 | 1,943 | 2,378 | 2,753 | 66 |
| on disk, `Tight` | 629 | 1,046 | 1,891 | 1,683 | 2,081 | 52 |

The slope to 28 million is 44, but both peaks are above that line, so **the target of 45 is missed**. `Tight` cost 17.2 µs a request against 16.5 on a busy machine, and is now on with a backup. Of the 31 live bytes the index has 14, the checks 8, the list of deposits 2.6, coins too small to merge about 2, and the manifest with its hints about 2.

**A slope between two points is unreliable**, since the folder swings by up to 400 MB as volumes are freed. A repeat gave 44 between the same two. These runs, one each on crowded cores, were sampled every 500,000 requests, and a line was fitted from 4 to 32 million. They vary the fraction in `chooser.sparse`.

| `Tight` frees a volume whose use is under | growth, bytes a request | written, bytes a request | CPU, µs a request |
|---|---|---|---|
| **3/4** | 45.9 | 596 | 19.8 |
| 4/5 | 42.6 | 693 | 21.9 |
| 7/8 | 39.4 | 877 | 24.1 |

So 4/5 would meet the target, with 16% more writes for 7% less disk. It stays at 3/4. The ledger uses `Tight` too, and neither its rate nor the p99 with a backup was timed at 4/5.

With 100 requests in an epoch the pool did not stay level: 6.8 million coins after 4 million requests. A group signs one merge of 64 at a time. The runs above have 10 in an epoch.

## Real processes

`quorate bench --signer-cores 1 --ledger-delay 50ms`, at 2,000 a second, with all signers on one busy disk.

| case | result |
|---|---|
| `--past-ids 100000000`, `wipe` of one signer | 2.2 GB copied in 6.6 and 8.3 s; ready after 7.7 and 10.1 s. The group's p99 was 112 ms in the second run. In the first it was 704 ms, but the wipe fell in the group's own start. |
| `--backup --past-ids 10000000 --coins 1000000`, `recover` of all seven | Restored in 3.3 s; no payment for 10.3 s; the audit passed |
| `--rate 25000 --vector-signing`, new and with 100 million ids | Both carry it. The p99 of the second 12 s is 181 and 250 ms. A core-second pays 6,110 and 5,135, or 84%, with the start included. |
| p99 without and with `--backup`, ms | 63 and 86; 93 and 154 |

The copy takes 3.0 to 3.7 s a GB. Of the copier's CPU, writing takes 20%, reading the link 20%, hashing 13% and the store's index 27%. The earlier 17 s was from other machines and had the records in it, so the two don't compare. I left the copier's inner loop alone. For 500 million ids and 30 million coins it has about 12.5 GB to copy, so 40 to 50 s before its replay (computed). That was not run, for lack of disk.

**Wrong guess: a cold page cache.** An old group once stood still for 30 s after its start. The profile showed that each of 6,000 scans for filters went through every uncommitted key, and an invented past had just made 100,000 of those. With the keys listed by branch, the longest wait on crowded cores fell from 39 s to 7. Without those keys it was 4.6. Reading the filters then still cost the first requests 1 to 3 s at 100 million ids, [until it moved before `ready`](old-start.md).

## What the simulation found

- Of nine planted bugs, the seeds catch three and directed tests six. A signer that never refills its archive was first missed: the simulated stream of events read the lacking segment, which refills it too.
- A moved folder could serve an own block that had never gone out, and that its backup lacked. It now holds its blocks back until the backup has them.
- One seed fails by the check's fault: 780000000003 at commit bf4f7d52. A backup is cut by a block that had reached no peer, which nobody could notice.
