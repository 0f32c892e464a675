# A million of each thing

[Screening](scattered-keys.md) stopped the group because no test stored many deposits and then looked at the manifest. `TestNothingGrowsWithoutABound` stores 100,000 of each kind of thing, a thousand at a time. It bounds the manifest, the plan's memory, and the pages that an epoch reads and writes. It runs the plan alone, on a store in memory, and counts pages in place of time.

It passed once at ten times that size:

```sh
go test ./internal/core/treasury -run NothingGrows -v -timeout 1h -hoard 1000000
```

| a million | branches | segments | memory, MiB | pages in the busiest epoch | the same at 100,000 |
|---|---|---|---|---|---|
| Deposits | 16 | 534 | 0.3 | 47 | 47 |
| Payments | 62 | 1,306 | 5.5 | 432 | 426 |
| Payments on Bitcoin | 67 | 1,312 | 5.5 | 432 | 428 |
| Payments under two volume limits | 63 | 1,307 | 5.5 | 1,433 | 1,427 |
| Refusals | 23 | 369 | 5.0 | 1,408 | 1,375 |
| Ids that were cancelled unused | 22 | 368 | 4.9 | 410 | 377 |
| Rejections | 39 | 16,010 | 4.9 | 5,132 | 5,129 |
| Held requests | 28 | 633 | 4.9 | 5,080 | 5,080 |
| Frozen deposits | 48 | 16,166 | 0.1 | 3,102 | 2,787 |
| Released deposits | 50 | 16,716 | 0.3 | 5,139 | 4,827 |
| Returned deposits | 74 | 32,085 | 0.1 | 3,109 | 2,794 |
| Uncredited payments | 42 | 15,679 | 0.1 | 1,018 | 1,018 |
| Policies that remove a reader | 61 | 31,284 | 0.03 | 19 | 19 |
| Pauses and resumes of the group | 46 | 23,470 | 0.03 | 18 | 18 |
| Treasuries that have screened and paid | 140 | 110,606 | 120 | 7,017 | 7,017 |

A start and one deposit then took 13 to 16 pages in every case. The test leaves out children on Bitcoin, write-offs, moves, expiries, and policies that replace a requester's key. The last [do grow](caches-in-bytes.md).

## Other leads from the tests of overload

| lead | finding |
|---|---|
| Volume windows cost more as they fill. | It held. Each wake went through every slice for every voter. A window now remembers each member's latest start, and gives the same results. In `BenchmarkVolumeWindows/full`, three alternating runs on a busy machine took 1.6, 2.4 and 2.6 ms an epoch before, and 1.1, 1.8 and 1.7 ms after. An empty window takes 0.8 to 1.6 ms either way. A full one still costs more to save and to copy. The tester's 4,000 treasuries were not run again. |
| A segment of templates in flight can exceed 16 MiB. | It holds by arithmetic: 4,096 sweeps of 128 coins take up to 26 MB. The manual asked proxies before a backup for 16 MiB, and now asks for 32. |
| Closing a wallet may never end under steady deposits. | By reading it held under plan 7, since the era ends only when no coin is left. Plan 8 sets aside what arrives after the closing point. |
| `frozen list` took over 90 s for 300,000 deposits. | A page had 128 rows. Under plan 8 it has 1,000, and 360,000 took 33 s. |
| The audit reads frozen deposits one treasury at a time. | It held, and it now reads 32 at once. |
| A full mempool at the ledger, and the succession or export of a large group. | Still not tried. |
