# An estimate passed a list that was paid only in part

**Found by** an independent tester of the books. 6,550 rows passed a file's check in a treasury of small deposits, and over 500 then got `fee_limit`.

**Cause.** The estimate took the coins for one sum that earlier rows draw on. A random test of lists at the edge of funds, fees and limits then failed in 83 of 2,000 seeds, for four reasons:

| what the plan does for earlier rows | a later row got |
|---|---|
| It leaves change that is too small for that row's few inputs. | `fee_limit` |
| It takes fewer coins of a shelf than their least value suggests, so subtracting two counts gave too few. | `fee_limit` |
| It splits coins, which costs funds. Only a file's check allowed for that. | `insufficient_funds` |
| It takes many small coins sooner than wait for a large one. | `volume_limit` |

**Fix.** An estimate allows for the most of each. Change and splits alone left 13 failures in 2,000 seeds. With the small coins, and change counted for every coin in reach, 8 in 5,000 were left. With an upper bound on the inputs there were none. No plan changes.

**Cost.** The last rows of a list near an edge can be called short or too dear, though they would be paid if all came in one epoch. In the test, the lists that pass come to 56% of the funds, where they came to 57%. The tester's treasury passes 5,333 rows, and could pay about 6,030. Coins of 100,000 and of 103,500 share a shelf, and only the second leave useless change from rows of 100,000. So `afford.txtar` now searches for its largest file. A single row is judged as before.

**A second round.** An independent tester found a large row, behind thousands of small ones, called `short` with two thirds of the funds to spare. What such a row risks is `fee_limit`, and the estimate now says that. My test for it then showed the opposite fault: with a slow ledger, 3,000 small rows have one coin split so finely that a large row does get `fee_limit`, and the estimate had allowed it. It now counts those pieces as too small: `TestALargeRowBehindManySmallOnesLacksCoinsAndNotFunds`. So in an unsorted list, a large row can be turned down far from any edge, though a quick ledger would let it be paid.

That change also blamed fees for the last of many equal rows, as the funds ran out. `TestTwoLiarsCannotMoveAnEstimate` showed it. Fees are now blamed only where the pieces are too small for the row.

These bounds [no longer turn a row down](estimates-that-turned-rows-down.md), and that test has a new name.

**What is not proved.** The bounds are tested, and not derived. Past the first call of a long list, a signer knows only the mean of the earlier amounts, and takes that for their least.

**Tests.** `TestWhateverAnEstimatePassesIsPaid` and `TestAListThatItsEstimateAllowsIsPaidFromSmallCoins`.
