# Freezing plan 7

**The problem.** Release 0.7.0 runs plan 7, and nothing pinned it. A reviewer inverted all 37 checks of its rules, and the frozen tests passed. The next fixes were due in exactly the code that no test of the package reached, the closing of wallets.

**What was done.** The recorder of [plan 6](freezing-plan-6.md) now also writes the chain of eras whenever a state is opened, so a tape follows a change of members. The new tapes are replayed through the runner, and also hash the end of an era, its replacement, rejections, the receipts' tree and its trail. The old tapes keep their hashes.

The package's tests and the simulation gave about 24,000 distinct tapes at 8c0cb01c. 152 of them, of 2.1 MB, reach all that those reach.

| | before | with the new tapes |
|---|---|---|
| Inverted checks that are noticed under plan 7, of 37 | 0 | 31 |
| Statements of `write_off.go`, of 64 | 0 | 54 |
| Statements of `close_wallet.go`, of 61 | 0 | 50 |

**What no tape notices.**

| check | why | what pins it |
|---|---|---|
| `previewsBehind`, and two of `uptimeOnly` | They serve reads, and no epoch. | Only the package's ordinary tests |
| `emptyLinesLeaveNoPage` | It needs request 2^28. | `TestOldGroupsStoreTheSameWheneverTheySaveOrRestart`, but by no hash |
| `votesAdoptIDs` | No tape has a vote that adopts an id. Most of `adopted.go` and `unassigned.go` is not reached. | The salvage's tests, under the latest plan only |
| The step from plan 6 to 7, after a reboot | No tape showed a difference. | `TestTheUpgradeTakesBackWhatRebootsGainedUnderPlan6` |

With a rule leaking into plan 6, the new tapes notice 12 of the 37 checks. The old ones, which notice 15, stay.

**A wrong turn.** The chooser ran every test whose name begins with `TestFrozen`, and another test has such a name. Its coverage counted for every tape, and its failure could pass for a tape's. The figures above are from a second choice, with the exact name, among the first choice and some further tapes.

**Elsewhere.** `test/stored` has a group of 0.7.0 with a changed identity, a closed wallet, frozen deposits and a return in flight. The simulation's seeds from 10^13 on begin under plan 6 or 7, and upgrade in the storm. A real index of 2^28 ids takes gigabytes, so the seeds that begin there skip the numbers, by a field that only they set.
