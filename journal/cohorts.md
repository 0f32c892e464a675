# Distant signers keep step as a cohort

## The problem
The benchmark's layout `four-sites` has 2, 2, 2 and 1 signers in Virginia, Washington state, Ireland and Tokyo. With all up its floor is 288 ms, and release 0.6.0 had a median of about 1,000 and a p99 of 1,400 to 1,800. That was slower than with two dead, where the floor is 612.

**My first guess was that [the new tool](layouts.md) was wrong**, since an earlier study had found 1.3 to 1.8 times the floor on three sites. So I gave that study's staging, which delays IP packets, the same round trips: 844 and 1,316. The tool was right.

The cause is slots in dispute. A slot is decided at once only if five support it or five don't. Washington has its quorum with Tokyo's block, before Ireland's arrives. Virginia and Ireland have theirs without Tokyo. So in nearly every round some block has three or four supporters, and waits for an anchor, which is often in dispute itself. The linger doesn't help: each signer decides alone whom it waits for. On three sites with 3, 2 and 2 the nearest five are the same for everyone, which is why nobody had seen this.

## Options
| option | verdict |
|---|---|
| Everyone waits for all seven | Rounds of 117 ms in place of 67. *Computed*: about 700 ms. |
| Wait for whoever the order has lately committed | It needs no messages, but nothing would ever push Tokyo out once it is in. Not built. |
| The fast commit | It needs all seven on time, so it does nothing with a signer far or dead. |
| **Share round trips, and work out one cohort** | Built. Members also must not support an outsider's block that happens to be in time, or its slot is in dispute again. |

The figures travel in a message of their own, since the format of blocks is frozen within an era. Each signer changes a figure only when it is out by a sixteenth and 2 ms. Hysteresis at the receiver could have left two signers with different cohorts for good.

## Slack
With Virginia dead, every round waits for the 117 ms between Ireland and Tokyo. Washington gets both sooner, and so made its block 100 ms before anybody needed it. A request that just missed that block waited a whole round more. Now a member holds its block back until it will just be in time. The slack is computed from the shared figures, so no cycle of members can get longer than a round. I considered feedback from arrival times. But a signer that is late lengthens the round, and then sees nothing wrong.

## What each part gains
Bare orderers on simulated links, from a request's arrival until five signers' word of its order is back. Each is p50 / p99 in ms, without and with cohorts. Jitter is exponential, with a mean of 3 ms.

| | no jitter | with jitter |
|---|---|---|
| four sites | 587 / 1,254 → 240 / 274 | 605 / 1,250 → 259 / 305 |
| the same without Tokyo: slack alone | 301 / 334 → 241 / 274 | 314 / 357 → 256 / 298 |
| without Virginia: slack alone | 525 / 582 → 432 / 489 | 541 / 613 → 447 / 516 |
| 80 ms between all | 180 / 199 → 180 / 199 | 203 / 235 → 203 / 235 |
| the same, and one signer sends 20 ms late | 205 / 235 → 180 / 199 | 225 / 261 → 203 / 236 |
| the same, and one is 200 ms late every other second | 181 / 233 → 180 / 203 | 205 / 262 → 204 / 242 |

On real processes with Virginia dead, in single runs on a busy machine, cohorts with forecasts, notices and signing by all gave 960 / 1,190. I did not time those three apart. The client still sent three fifths of its calls to Ireland and Tokyo, because it measured nearness from the dead. With `Quorate-Reach`, short steps of signing and a lasting bound on the uplink, the steady seconds had about 770 / 855.

## Against 0.6.0
The quiet treasuries' p99 in ms, at 2,000 a second with 10,000 treasuries and backups. Old and new ran in turn, on a machine that was running the whole test suite. The new figures include other work of the same day, such as fewer syncs.

| layout | floor | 0.6.0 | now | ratio |
|---|---|---|---|---|
| `four-sites`, the two nearest dead | 612 | 1,446; 1,459; 1,331 | 909; 1,024; 896 | 0.63; 0.70; 0.67 |
| `four-sites` | 288 | 1,997 | 461 | 0.23 |
| `uniform` | 215 | 467; 531 | 358; 349 | 0.77; 0.66 |

## What failed
| try | result |
|---|---|
| A linger of half a round | With 8 ms of jitter the p99 on even links rose from 311 to 369. A whole round gave 299. |
| No memory of who falls out of step | A flapping signer cost a linger each time: 233 against 199. |
| A strike for every skipped slot after a committed one | Before a cohort has formed, anyone's slot is skipped. A signer beside the client was left out for the whole run. It now takes four commits in a row. Eight missed a signer that flapped every second. |
| Late for one round means not awaited in the next | When an outsider wakes an idle group, the members begin far apart. The next lone request took 538 ms, against 342 under load. |
| Keeping step beside liars' twins, on links of 500 ms | A refusal took 29 s. Cohorts now end at a twin, and where the round trip passes the cap on figures. I made both changes at once. |

## When a site drops out
The worst second had a p99 of 2,380 ms, against a steady 860, and it took four seconds to settle. The order had recovered within one.

I first blamed the client's window of 384 batches, and the wait of batches with a repeated id. Mending both gave 2,100. The cause was admission. Each signer's part of a round follows what it has lately carried, and a dead one kept its part for 32 rounds. The survivors admitted less than the load. Without that the worst second had 1,660, in one run. It holds the requests that were at the lost signers.

## A repeated id
Such a batch waited until the order had applied every entry that a quorum had attested, in case one of them paid the repeated request. It now looks at those entries, and waits for the order only if one does. In the simulation that took a round off: 244 ms before, where other batches take 201.

## A test that passed by luck
Soundings moved the simulation's random draws, and the test of an empty disk behind a thin link failed. On the old code it failed for 7 of 14 seeds. A signer that is catching up has timed no round, so it asked for each block again after 20 ms, over a round trip of 200. The copies filled the link for good. It now waits twice as long as answers take. All 14 seeds pass.

## What stops it now
With Virginia dead, a round takes 133 ms on real processes: 117 for the link, and the rest for the plan and two syncs. A request waits up to one round for a block, and then three.

| above the floor, at the p99 | ms, about |
|---|---|
| The wait for the next block | 133 |
| Work and syncs in three rounds | 45 |
| The trial and the signing, in turn on one core | 30 |
| The ledger's checks, the notice's sync and the client | 35 |

Only interleaved orders would shorten the first: three of them would take off about 90 ms (*computed*). They need a new era and a model, and were not built. Nor was the fast commit.

## Liars made a near group far
A reviewer had two liars report long trips to the same honest signers. Those were then left out first, and the quorum that remained had a trip of the liars' choice. A payment at one site took 1.02 s in the simulation, and not 65 ms. Now no cohort forms if any quorum is near. In a distant group liars can still lengthen the cohort's round. Picking the quorum with the least diameter would bound that too, and was not built.
