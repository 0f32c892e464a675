# Checks that were loosened, read again

Several checks of the simulation were loosened after [failing seeds](seeds-that-change-members.md), and some tests had stopped running under the newest plan. A model that wrote none of them has held each against its promise.

## Made stricter

| check | was | is |
|---|---|---|
| `mayTie` | After any era, it excused tied clocks in answers and in health, and let `short_of_volume` count the whole run's payments. | Only a seat that changes loses its uptime. So an era excuses nothing unless an identity has left. |
| A late report of a bad page | Any error that a plan held when the damage ended let its signer give up its state once. | The error must be damage, and that signer's own disk must have been struck. The disk must still be whole, as before. |
| The liar that replays an unrecorded batch | The expected failure was given a slower group, so nothing tested the quicker one, which had begun to pass. | That is a plain test again: `TestOneUnrecordedBatchDoesNotSlowItsRequesterInAQuickGroup`. |
| Five tests of waiting requests | On the simulated ledger they ran only under plan 6, since later plans spend planned outputs and nothing waited. | Four run under the newest plan too. Two of those needed shared transactions to keep requests waiting. The fifth needs a line that stays full, so `TestOnTheSimulatedLedgerAnEpochAdmitsNoMoreThanMayWait` checks the bound within one epoch. |

With the new `mayTie`, 470 seeds that end eras ran, from 80,000,000, 80,600,000 and 84,000,000 on. In 58 of them a shortage of volume was checked. One failed: in 80000142, two liars that ran twice kept an idle group busy, which is a known issue. With the new rule for pages, the 100 seeds from 1,975,000 on passed, which have both bad pages and screening. We didn't see whether any had a late report.

## Already as strict as the promise

| check | why |
|---|---|
| `fallSilent` waits again while coins move | A group with moves to make isn't idle. Each further wait needs more moved coins, which are finite, and the audit holds the wallets against the ledger afterwards. A group that runs rounds for nothing still fails, one wait later. |
| `moveHouse` gives the operators' word twice | It does so only if an era has ended and no signer has gone on. The second time it checks again that none goes on before the fifth word, so safety is not excused. Having to repeat the word is a real fault of the product, which the known issues list as slow. |
| Four checks pass over closed wallets' coins | The group has given those up, so no move, sweep or balance can be owed for them. `auditClosed` demands that the ledger's coins there equal what each signer calls written off and uncredited, in count and in sum. `checkGivenUp` bounds that by the vote. |

## Planted bugs that had been refitted and not run

The first six were refitted for release 0.7.0. The last three had stopped applying since, and were refitted now. Each seed passes without its bug.

| bug | caught by |
|---|---|
| `era-ends-at-once` | seed 80000003 |
| `seat-leaver-counts` | `TestScenarios`; 150 seeds that change seats missed it |
| `wallet-flight-rebuilt` | seed 84000000 |
| `move-spent-forgotten` | seed 84000109 |
| `closed-admits` | seed 1000000000000 |
| `shared-first-vout` | seed 3 |
| `old-fees-outside-limit` | seed 12 |
| `shared-outside-limit` | seed 35 |
| `seat-not-vacated` | `TestALeaversReportDoesNotJoinThoseOfTwoLiars`; 100 seeds that change seats missed it |
