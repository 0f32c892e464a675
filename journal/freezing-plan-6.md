# Freezing plan 6

**The problem.** No hash pinned plan 6, and plan 5's was weak. A review inverted each of the 66 version checks in turn. The 100 random histories that were hashed under plan 5 noticed 30, and the golden history passed with the other 36 all inverted. Those histories also come from a test's code, so an edit to that test would move them. And the hash ran only in `test-long`.

**What guards it now,** all in `make test`:

| guard | inputs | hashed |
|---|---|---|
| `TestEachReleasedPlanDerivesWhatItDid` | 100 random histories under each of plans 5 and 6 | The last vote and the stored pages |
| `TestFrozenPlansReplayTheirTapes` | 210 recorded tapes, 5 MB | Each epoch's outcome, answers and vote; the pages every 37 epochs |
| `test/stored` | A group of 0.6.0, killed under load | It must open whole, and be salvaged. |

**Choosing the tapes.** A patch (`experiments/frozen`) recorded every epoch that the plan's tests and the simulation's fixed seeds applied at ab7d5f07. That gave 10,292 distinct tapes that replay, of 1.7 GB and more. A greedy cover kept the 195 that reach all 6,892 blocks of code that any reaches, counted apart under each plan. Fifteen more were added because they notice an inverted check that the 195 miss. They replay in under a second.

| inverted checks noticed, of 66 | plan 5 | plan 6 |
|---|---|---|
| The tapes alone | 24 | 50 |
| The random histories alone, by the review | 30 | 35 |
| All recorded epochs and those histories, by the review | 46 | 53 |

The union of the first two rows was not measured. The tapes' figure for plan 5 is low for two reasons. A tape counts as plan 6's once it has switched, though its first part guards plan 5. And the search tried only 120 further tapes for each check: trying all would have taken hours. Some checks change only reads, or repeat another guard, so 66 is out of reach.

**What was not chosen.**
- *A frozen copy of the package,* as plans 1 to 4 have. It is over 15,000 lines, and a rolling upgrade must serve under plan 6.
- *Hashing the messages of answers.* They are for people, and may change. Codes are hashed.
- *Recording in `treasurytest.World`,* with no patch. It would miss the simulation, which has the liars and the reboots.

**A wrong guess.** Most tests build batches with no body, which no block could carry. The recorder has to spell their items out as JSON. That has a use: a replay also goes through `ReadPayload` and the batches' parser, which are frozen too.
