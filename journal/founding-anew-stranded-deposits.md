# On Bitcoin, a founding anew left deposits behind

**Found by** an independent tester of the operator's tools. A customer paid a successor's deposit address, and the successor was then founded anew. `init`, `resume` and `audit` all passed, and the balance lacked that deposit.

**Cause.** Deposit addresses follow from the charter. The simulated ledger refuses such a founding, and on Bitcoin nothing looked.

**Fix.** The [holder's mark](holder-marks.md) has the old fingerprint, which gives those addresses. `init --other-group-ended` searches them, and refuses if one has a coin. Operators who would give the coins up, such as a stranger's dust, delete the marks.

**Cost.** Such a founding scans the chain once more. The search begins at the new charter's starting block, since the mark has no other, and misses what is unconfirmed or comes later.

**Test.** `TestInitLeavesNoDepositOfTheReplacedCharterBehind`. `TestInitRefusesASecondCharterOnTheSameKeys` had itself left nine coins behind, and now has one at the home.

**Still open.** A second tester passed it with a group that only 0.5.0 had run, which leaves no mark, and with a coin at index 15,000 after a vote for more addresses. It now searches 110,000, and warns of what it couldn't check. With the old charter and folders gone, nothing that `init` reads has the fingerprint or the count. Demanding the old charter's file would not help where nothing shows that there was one. `TestInitLeavesNoDepositBehindWithoutAHoldersMark` is expected to fail.
