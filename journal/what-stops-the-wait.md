# What stops the wait from reaching its floor

## The problem

The aim is a p99 of 1.3 times the floor across regions, and three times at one site. No layout had that. I traced every signer, the ledger and the client of the benchmark, and followed each epoch from its block to the client's stream.

All figures are in ms, at 2,000 a second with 10,000 treasuries, backups, and one core a signer. The machine was shared, and the same trial took 4 ms in one run and 9 in the next. Traced runs are single, and most have a million coins.

**I expected the wait for the next round to be the thing to attack.** It is the largest part, but most of what could be removed lay in the client, and in how a cohort meets a late member.

## Where the time goes

These are medians, from the signing of the block that carries a request. The figure is that of the signer for which the next step waits.

| until | two nearest dead | of which distance | `four-sites` | of which distance | `uniform` | of which distance |
|---|---|---|---|---|---|---|
| it is supported | 84 | 67 | 46 | 35 | 50 | 40 |
| it is certified | 133 | 117 | 80 | 67 | 50 | 40 |
| it is decided | 133 | 117 | 74 | 67 | 48 | 40 |
| five forecasts match | 9 | | 3 | | 3 | |
| the epoch is signed | 20 | | 14 | | 8 | |
| the last signer needed has read the entry | 191 | 179 | 76 | 70 | 47 | 40 |
| five have attested it | 65 | 50 | 44 | 35 | 49 | 40 |
| all | 634 | 530 | 337 | 274 | 255 | 200 |
| before that, the wait for a block, at most | 131 | 117 | 79 | 67 | 50 | 40 |

With the two nearest dead, the client is 67 ms more, there and back.

## What was changed

| change | how it showed | gain by itself |
|---|---|---|
| A stream moves on until it has a near signer. | A signer that has not answered yet seems near. The stream moved to such a one, and then had to stay for 10 s. | 70 for as long as it stayed, with two dead. In the traced run the p97 of each half second fell from about 885 to 820 at the move. |
| A far signer is asked only if the near ones are slower by its detour. | Quick probes of far signers made the near ones seem slow, for 150 ms at a time. | 170 for each batch that went far. It happened two or three times in 15 s. |
| A close signer is probed again, though it once seemed slow. | A client with little to ask kept to far signers. | With the last: lone requests in `four-sites` took 450 to 680, and now 330 to 500. |
| No round is shorter than the cohort's. | With two dead, Ireland's blocks and Tokyo's make two chains, and a stall holds up one. Rounds then alternated between 112 and 146 ms for good. | 12 in the simulation. Real processes had a p99 of 845 and 800, against 819 and 832. The first of those ran on a slower host: its trials took 7.6 ms, and the others' 5.2 to 6.6. |
| Distant signers lend only an epoch that is worth a round. | A loan costs a round, however short it is. Benchmarks on one core never lend. | 447 to 312, in the simulation of `four-sites` |
| Members wait two rounds for a late member, and not one. | A stall of 80 ms put a slot in dispute, and two runs of six had a p99 of 700. | 693 to 394, on bare orderers with stalls of up to 120 ms. It costs a lost site one round more. |
| A member stops waiting for those on whom the others have given up. | A member whose wait ended because three had gone on waited again in each round. | 1,191 to 922 when a site drops out, on bare orderers |
| A stale block doesn't make its author timely. | The wait for a slow signer made its old blocks seem punctual, so every third round waited. | With the next two: a signer that becomes 150 ms slow cost 3 s at a p99 of 400 in `uniform`, and now 2 s at 345. In `four-sites` it cost 5 s at up to 1,141, and now 2 s at 470. |
| A far link's figure is the least of three samples, and not of twelve. | The cohort waited 2.4 s for a link that had slowed. | |
| New figures count from a named round. | Each change of the cohort was a dispute, since signers heard of it in different rounds. | 415 to 270 when a member becomes 25 ms slow, on bare orderers |
| A distant signer flushes while its block is synced. | A flush after the trial had the epoch planned again, in 6 ms and not 2, just when the next block was due. | It didn't show beside the noise. |
| A batch with a repeated id shows attested payments, as a look-up does. | It waited for the order if it was all repeats, or if its request had just been paid. | The p90 of such batches fell from 441 to 311 in `four-sites`, where other batches have 305. |

## What failed

| try | result |
|---|---|
| Less slack to spare, a trial before a held block, and more notices, together with even rounds | The p50 was 774 with and without, on a noisy machine. And in the simulation a lone request then waited 5 ms longer than one under load. Only the even rounds came back, after a second timing. |
| Support a returning member only from its next round | No gain on bare orderers. |
| Wait three rounds for a late member | No better than two, and worse beside a signer that flaps. |
| Let the store's flush of its index give way every 0.5 ms | I took it for the cause of the long stalls below. It lasts only 20 to 50 ms. |
| `GOMAXPROCS=3` on the one core | A p99 of 330 against 333. |

## The fast commit

A slot commits as soon as all seven support it. `models/slot.pml` has the rule, and `experiments/variants/fast-commit-in-plan-7.patch` builds it for a group that is founded under plan 7. It passed 300 seeds with liars. With the anchor's half of the rule taken out, seed 236 forked.

| `uniform`, one run each | p50 | p99 | p97 of a calm half second |
|---|---|---|---|
| today's rule | 278 | 320 | 300 |
| the fast commit | 240 | 406 | 250 |

Its p99 came from two seconds in which signers stalled, and four slots were skipped.

**It stays out.** It gains nothing unless all seven keep step, and in `four-sites` Tokyo never does. It is unsafe at 3-of-5, so there would be two rules for good. Ordered reads and a recovery each wait a round more. And a group that upgrades would need a vote to end its era, which the patch lacks.

## Interleaved orders

A block of round r builds on round r−3, so three orders take turns, and a request waits a third as long for a block. Each has today's rule. `models/lanes.pml` checks what they share. It shows that a signer must not jump to the highest round with a quorum, as it does today, or another order starves.

| two nearest dead, one run each | p50 | p99 | p97 of a calm half second |
|---|---|---|---|
| one order | 723 | 845 | 775 |
| three | 800 | 858 | 820 |
| three, signing before five agree, which is unsafe | 710 | 883 | 725 |

**It loses.** A forecast needs a trial on top of the epochs before it, and two of those are still undecided. Without forecasts, signing waits a whole hop for attestations, and that is more than the shorter wait saves. The last row bounds what trials on top of trials could gain: about 50 ms. The patch is `experiments/variants/interleaved-orders.patch`. It is not safe as it stands: 2 of 30 seeds found a signer that testified to less than it had signed.

## Results

The quiet treasuries' p99, with three million coins. The program from before these changes ran in turn with the last, each with its own client. Other work loaded the machine heavily, and the later runs most.

| layout | floor | before | after |
|---|---|---|---|
| two nearest dead | 612 | 909, 870, 896 | 845, 832; a third run was cut off |
| `four-sites` | 288 | 435, 442 | 570, 429 |
| `uniform` | 215 | 323, 387 | 333, 544 |
| `one-site` | 15 | 64 | 62 |

**Only the first row shows a gain.** Earlier, with two dead and before the even rounds, the old program had 845 twice and the new one 858. So the old client doesn't always pick the far stream. The two bad runs after the changes were not traced. Three traced ones just afterwards had 442 in `four-sites`, and 326 and 493 in `uniform`, where one signer's stall put a slot in dispute. The old program had 698 and 710 in two earlier runs for that reason. These are too few runs to tell whether the tail has changed.

**The rate at full load,** with cohorts and soundings and without: 17,352 and 18,924 a second, against 19,053 and 17,565. That is 1% apart, and within the noise.

| other aim | measured | verdict |
|---|---|---|
| When a site drops out or returns, no second's p99 is over twice the slower steady one. | At 2,000 a second: Virginia 1,256 against 835, and Washington 1,191 against 805. Ireland had 1,062 against 655, and 1,525 against 700 in a run in which every signer kept stalling. | Met but for that run. It was not timed at full load. Before figures counted from a named round, one return of Virginia in ten had 1,826, and I didn't find why. |
| A far, slow or flapping signer that the quorum doesn't need adds under 15%. | One that is 25 or 150 ms slow adds under 3% after its first two seconds, and up to 27% in those. The wait is back within a second of its recovery. One that is 200 ms late every other second adds 0 to 12% from its third lapse on, and about 30% at its first. | Met once it has lasted. On bare orderers, one that is 30 to 150 ms late every other second adds 25% or more, since it is often just worth waiting for. |
| A lone request waits no longer than one under load. | `uniform`: 257 to 295, against a p99 of 305. `four-sites`: 327 to 496, against 400, and the longer ones are mostly a new client's first. Two dead: 638 to 934, against 810. | Met in `uniform`. One that comes just after an idle group has woken for something else can wait two hops for its block. |
| A batch with a repeated id is `received` as soon as any other. | The p50 and p99 in `four-sites` are 276 and 377, against 274 and 381. With two dead the p99 is 625 against 569. A batch of nothing but repeats has 318 and 454, and 595 and 890 with two dead. | Met in `four-sites` for a batch that has a new id too. One of settled repeats is a look-up, which polls the peers first. |

## What stops each layout

| layout | aim | distance and one round's wait | what is left |
|---|---|---|---|
| two nearest dead | 795 | 714 | Calm seconds have 775 to 815, as the host's other work varies. On one core the epoch, the block's sync, the next trial and the signing all fall due at once, and take 35 ms in turn. A round's records pass 43 KiB, so its sync takes two fsyncs. |
| `four-sites` | 374 | 340 | Calm seconds have 390 to 400. That leaves 34 ms for three rounds of a sync and an epoch, the signing, the ledger and a notice, and they take about 55. |
| `uniform` | 280 | 240 | Calm seconds have 300 to 310, for the same reason. Only the fast commit gets under the aim. |
| `one-site` | 45 | | The median is 39: [six or seven rounds](the-tail-on-one-site.md) of 5.9 ms. |

On top of that, the slowest hundredth of every run meets a checkpoint or a collection of garbage. Sealing a checkpoint holds every signer up for 15 to 25 ms. While one writes it, and collects the garbage that this makes, its block takes 20 to 110 ms to leave. Go gives each busy goroutine the one core for up to 10 ms, and a sync needs that core several times. I found such steps of up to 14 ms, but not the cause of the longest stalls.

Signing ahead of the decision, and keeping the signatures back, would take 10 to 25 ms off. It was not built, since a signer would then sign two templates whenever its forecast was wrong.
