# On Bitcoin, a founding anew left deposits behind

**Found by** an independent tester of the operator's tools. A customer paid a successor's deposit address, and the successor was then founded anew. `init`, `resume` and `audit` all passed, and the balance lacked that deposit.

**Cause.** Deposit addresses follow from the charter. The simulated ledger refuses such a founding, and on Bitcoin nothing looked.

**Fix.** The [holder's mark](holder-marks.md) has the old fingerprint, which gives those addresses. `init --other-group-ended` searches them, and refuses if one has a coin. Operators who would give the coins up, such as a stranger's dust, delete the marks.

**Cost.** Such a founding scans the chain once more. The search begins at the new charter's starting block, since the mark has no other, and misses what is unconfirmed or comes later.

**Test.** `TestInitLeavesNoDepositOfTheReplacedCharterBehind`. `TestInitRefusesASecondCharterOnTheSameKeys` had itself left nine coins behind, and now has one at the home.
