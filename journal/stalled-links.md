# Going around a link that stalls

**Detours have since been taken out,** because they [filled a host's bandwidth](detours-filled-the-line.md). The figures here are with them. The other changes stay.

## The problem

After a lost packet, TCP holds everything behind it for 200 ms or more. Across four sites that is three rounds or more. With eight such stalls a second among the links between sites, release 0.7.0 had a p99 of 1,165 ms at 2,000 a second, against about 400 on sound links.

The benchmark gained the fault `stall`, and the cases `stalls`, `stalls-often` and `one-way` in `scripts/cases/run.py`. In the simulation, `go test ./internal/lab/sim -run StalledLinks -v -stall-seconds 30` does the same. Its waits are about 85 ms shorter, since nothing takes time there but distance.

## Where the time goes

These are simulated means of the slowest 2.5% of requests, in ms, with eight stalls a second. The first figure is with leases only for overdue blocks, and the second with standing ones too. The release's own stages were not traced.

| `four-sites` | until it is ordered | until the ledger has it | until five have attested that |
|---|---|---|---|
| all up | 469 → 203 | 107 → 83 | 36 → 61 |
| one dead in Ireland | 436 → 260 | 106 → 109 | 59 → 75 |
| that and Tokyo dead | 325 → 228 | 186 → 182 | 107 → 99 |
| Virginia dead | 621 → 513 | 226 → 193 | 148 → 167 |

I expected shares and notices to matter as much as blocks. With six or seven up they hardly do, since the first five count. The order lost its time in three ways.

1. **A signer heard of a missing block from its child,** a round late, and then fetched it from whoever had sent that. A lease came only after the fetch.
2. **A member that is two rounds late puts its slot in dispute,** which costs about four more. Two stalls at once were enough.
3. **A stall looked like a long link.** The soundings that it had held came all at once, and filled the three samples. The cohort then changed just when the stall was over, and changed back five rounds later.

## What was changed

- A signer takes a lease, a *detour*, when an author has been silent for a round and a quarter. It asks the two peers that lie best.
- While any signer is cut off, every signer does so for every author. A network that has lost one packet will lose more, and then no stall has to be noticed first.
- Soundings that come in a bunch count as one sample.
- A collector that turns out to be cut off gets others beside it in its open batches too, and those are the nearest to the ledger.
- A second copy of a block is not checked again.

No message is new. A peer of 0.7.0 grants detours, and takes each for a cut.

Each row below leaves one thing out. The figures are simulated p99s in ms, over 30 s with eight stalls a second, from one seed.

| | `four-sites` | one dead in Ireland | that and Tokyo | `uniform` |
|---|---|---|---|---|
| 0.7.0's code | 1,032 | 938 | 851 | 1,033 |
| **all of the above** | **344** | **439** | **525** | **382** |
| and further collectors for every batch while any signer is cut off | 345 | 442 | 507 | 431 |
| that, with no detours | 873 | 1,062 | 964 | 969 |
| that, with detours only for overdue authors | 516 | 776 | 638 | 431 |
| that, with one peer for each detour | 519 | 609 | 599 | 432 |
| that, with each sounding a sample | 801 | 580 | 508 | 551 |

The further collectors gained nothing, and one lasting cut would have tripled all submissions, so they went. They are `experiments/variants/collectors-everywhere.patch`, and the fifth row is `detours-only-when-overdue.patch`.

## On real processes

One run each, with 3 million coins, on a shared machine. The p99 is in ms, and includes the first second, in which the client connects.

| case | 0.7.0 | now | ratio |
|---|---|---|---|
| `stalls-often` | 1,165 | 531 | 0.46 |
| `stalls-often --dead tokyo` | 1,037 | 480 | 0.46 |
| `stalls --dead ireland` | 1,050 | 749 | 0.71 |
| `one-way --dead ireland` | 1,139 | 800 | 0.70 |
| `one-way` | 461 | not run | |

The first and third rows still had the further collectors. With Ireland dead, calm seconds have about 640. In the second and fourth rows, which ran in turn, a request took 13% and 8% more CPU, and 45% and 40% more bytes.

On sound links, two runs of 15 s each had a median second's p99 of 416 and 406 before, and 403 and 410 after. Their whole p99s were 442 and 589, against 563 and 608, which the first second decides. A request took 146 and 141 µs, against 119 and 156. Signers sent 14 to 22% more bytes, probably for detours around a signer that is briefly late. That figure hid much: a tester later measured over three times the bytes at the signers that carry no clients.

## What failed

- **Asking one peer, and another when that is late too.** Each step costs a round trip. Over six layouts the mean p99 was 680, against 593 with two standing leases besides.
- **Counting any copy that wins as a cut.** A way through a neighbour is hardly longer, and a busy signer reads its links in any order. Release 0.7.0 has that fault too: in five runs of seven, signers counted as cut off for the whole clearing of a backlog. A win now counts only if the author's own copy is still missing a third of a round later.
- **A signer that had just returned took its fetches for cuts.** My first remedy asked whether its last block was recent, but a replayed block made it seem so. It must now have made one in this run.

## What stands in the way

- With exactly five up, a forecast or a notice that is held up costs a round each, since the next block must stand in for it. Notices are signed, and could be passed on. Forecasts are not, so that would take a new message.
- With Ireland dead, sound links already give a p99 of 640 ms, and with Virginia dead more.
- While any link stays cut, or a liar says so, blocks of up to 128 KiB take three times the bandwidth. That was not timed at high load.
- Stalls of the client's own links were not staged.
- Stalls of several seconds that overlap on one link can still give three bad samples, and change the cohort for a few rounds.
