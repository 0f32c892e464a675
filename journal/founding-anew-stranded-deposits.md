# On Bitcoin, a founding anew left deposits behind

**Found by** an independent tester of the operator's tools. A customer paid a successor's deposit address, and the successor was then founded anew. `init`, `resume` and `audit` all passed, and the balance lacked that deposit.

**Cause.** Deposit addresses follow from the charter. The simulated ledger refuses such a founding, and on Bitcoin nothing looked.

**Fix.** The [holder's mark](holder-marks.md) has the old fingerprint, which gives those addresses. `init --other-group-ended` searches them, and refuses if one has a coin. Operators who would give the coins up, such as a stranger's dust, delete the marks.

**Cost.** Such a founding scans the chain once more. The search begins at the new charter's starting block, since the mark has no other, and misses what is unconfirmed or comes later.

**Test.** `TestInitLeavesNoDepositOfTheReplacedCharterBehind`. `TestInitRefusesASecondCharterOnTheSameKeys` had itself left nine coins behind, and now has one at the home.

## What independent testers then got past it

| how | outcome |
|---|---|
| A coin at index 15,000, after a vote for more addresses | It searches 110,000. |
| A coin at index 500 of treasury 1, where it searched 100 | It searches 10,000 in each further treasury, which triples its addresses (`TestInitLeavesNoDepositOfAFurtherTreasuryBehind`). |
| A group that only 0.5.0 had run, which leaves no mark | At first it only warned. But the flag itself says that there was a group, so it now refuses without `--earlier-charter`. That file also has the right starting block (`TestInitLeavesNoDepositBehindWithoutAHoldersMark`). A founding that is repeated needs the file too, since the first has replaced the mark. |

**Still open.** Only the old data folders have the counts that votes gave, so a coin far beyond the search is missed (`TestInitLeavesNoDepositAtAHighIndexBehind`). With neither a mark nor the flag, nothing shows that there was a group.
