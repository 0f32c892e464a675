# Screened deposits stopped the whole group

**Found by** a tester, on real processes. One treasury screened 4,400 deposits a second. A payment of another treasury waited 11 s after 264,000 deposits, and 47 s after 418,000. A wiped signer took minutes to copy 109 MiB.

**Cause.** The checkpoint's manifest has a branch for each run of 65,536 keys that is in use, and goes through all branches at each checkpoint. A screened deposit's page had its number in the high half of its key, and its index entry had a hash for a key. So each deposit added two branches for ever. The frozen sums of statements, the history of rules and the removed keys had the same fault. Returning a deposit is a change of rules, so it added one more.

**Fix.** Plan 8 gives all five kinds [dense keys](dense-keys.md), and moves what plan 7 stored of screening. The manifest also bears many branches better, under any plan.

**Measured** on six cores of a busy machine, once each:

| | 0.7.0 | now |
|---|---|---|
| Branches after 100,000 frozen deposits | 200,114 | 32 |
| Longest wait of another treasury's payment | 47 s after 418,000 | 1.0 s after 660,000 |
| A signer's memory in that run | 1,266 MiB | 498 MiB |
| A wiped signer is ready, after 300,000 | not in 120 s | 1.3 s |

The times of 0.7.0 are the tester's, and its branches were counted with the rule switched off.

**Tests.** `TestScreenedDepositsOfPlan7MoveToDenseKeysWhileInUse`, `TestTheHistoryOfRulesReadsOnAcrossDenseKeys`, `TestScatteredKeysLeaveFewBranchesAwakeAndGoInOneRange` and [`TestNothingGrowsWithoutABound`](bounds.md).
