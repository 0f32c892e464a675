# Ten thousand new seeds

10,012 seeds ran once each on 8c9610c5, in 323 core-minutes. **36 failed. Two of those broke a promise of safety, both after a backup went back in time.** A run ends at its first failure.

| cause | seeds | state |
|---|---|---|
| [A backup that was behind passed for current](#a-restore-that-forgot) | 700031700265, 700031700428 | Not mended; a limit, with a test |
| [Too few witnesses after a restore](#too-few-witnesses-after-a-restore) | 700004700122, 780031700170, 790031700234 | Mended after the run |
| [Health read an archived record](#two-more-that-looked-like-safety) | 690031700114, 780031700179 | Mended after the run |
| [The check of fees was wrong](#two-more-that-looked-like-safety) | 4700392, 500031700586 | The check is mended |
| [Liars, clocks or the simulation's small feed](#the-other-failures) | 27 more | Known before |

## A restore that forgot

In 700031700265, a 3-of-4 group lost every disk. Signers 0, 1 and 3 had ordered the last epochs, while signer 2 waited for its backup. The backups of 1 and 3 had lapsed. That of 0 was then put back by four rounds. No restored disk had a later block, so 0 and 2 passed for current, and the others got level with them. The group ordered other blocks in epoch 45.

No request was lost in that run, but one can be. `vaults_test.go` stages it in 5-of-7. Five signers acknowledge a request while two are down and the ledger is out of reach, and then all seven are restored:

| of those five backups | none rolled back | one | two |
|---|---|---|---|
| none or one lapsed | comes back whole | whole | whole |
| two lapsed | whole | whole | says `restored` |
| three lapsed | whole | says `restored` | **is ready, and calls the request unknown** |

One lapse and two rollbacks also lose it, if the two signers that have it stay away. With those two away, no other mix that I tried lost it. So it takes three signers that have forgotten, where the promises allow two, and two of their stores must have gone back in time without a sign.

| option | verdict |
|---|---|
| Notice the rollback | Impossible. The backups are just as they were before the request, and the tests require the group to come back from those. |
| Require five current backups, and let no lapsed one be a witness | Not built. It should close the hole, but three lapses alone would then cost a salvage, and those are far likelier than two rollbacks. |
| That, and allow only two lapses | Not built. Payments would stop whenever three stores are out of reach. |
| Excuse it in the check | No. The check is right, so the seed still fails. |
| State the limit | Chosen. |

**700031700428 is a harmless relative.** Exactly four peers had recorded a signer's lapse, and one of their backups was then put back. With three records left, the signer [dismissed its lapse](backup-never-behind.md#why-the-group-comes-back), though it had sent two more blocks. That rule needs all six peers to hold no later block, and none did. The rest of the run passes every check. The backup was behind all the same, so this seed still fails too.

## Too few witnesses after a restore

Three groups stopped, and had not resumed 90 s later. They were young, so their backups held the founding state and a log. That state has no stored proof, so a start repeats one in the superblock, unless that has some already. But a restored signer stores a later checkpoint as it loads, with its proof. The step was thus skipped, and no floor was stored until the next sync of the state. If its certificate was damaged and it restarted before that, it no longer knew its epoch, and gave up being intact.

The cure is one word: `Member.resume` should ask whether `factFloor` is missing, not `factProofs`. The three seeds then pass, as do `TestAYoungGroupThatWasJustRestoredOutlivesDamagedCertificates` and the quick tests of `group`, `replica` and `sim`. It was applied after the run, along with the mend of the read of an archived record.

## Two more that looked like safety

**A signer stopped.** Health reads the last ten records to tell a run of refusals, and took an archived one for a failure of the disk. Those runs' horizon is at most 8 requests back. The program's is 2,097,152, and has no setting. Both seeds pass if `leastRefused` takes an absent record for the end of the run. It now does.

**A fee seemed above its bound.** In 4700392, the whole group was put back to its first round. Two requests that it had answered at a rate of 5 were admitted anew at 20, and the check kept the forgotten rate. It now keeps only the rates of admissions from before the backups, and both seeds pass.

## The other failures

Each stall was replayed in a scratch copy that changed one thing as the failing wait began: it stopped the liars, raised the feed to the program's 4,096 entries, brought everyone back, or only waited longer. The runs were the same up to then. Each of these 27 seeds had a replay that ran to its end, and passed all checks of safety.

| cause | seeds | as it was | with the change |
|---|---|---|---|
| Two liars of seven delay reads, on links of 40 ms | 1700068, 450031700012, 500031700468 | 6.3 to 8.4 s, of the 6 allowed | 1.2 to 2.1 s without them |
| Two liars of seven delay payments | 4700032, 31700435 | 62 and 35 s, of 30 | 4.5 and 5.6 s without them |
| Liars keep an idle group busy | 77700394, 450031700585, 450077700142, 500031700358, 600004700020, 600031700048, 700031700382 | Rounds until the cap on events, with no request open | Silent within 2 s without them |
| Health still names a signer 42 s after its bad signatures | 1100031700166 | It does so for a minute, by design | Clear 25 s later |
| [The feed of two entries](three-seeds-and-weak-checks.md#three-more-seeds-that-miss-promise-5) | 450004700015, 450031700460, 450031700560, 450077700165 | From 9.7 to over 90 s, of 5 | 0.2 to 1.7 s with 4,096 |
| That feed and liars together | 450031700650, 790031700075 | 6.4 and 5.5 s | In time with either change |
| [The tie between clocks](own-clocks.md#the-seed), while a signer is down or lying | 2700137, 31700193, 31700419, 31701043, 500077700026, 690031700168 | 50 to 63 s, of 30 | 0.2 to 4 s with everyone back and honest |
| That tie in 2-of-3 and 3-of-5 | 77700143, 78700218 | 45 and 50 s | The same with everyone back |

The ties were told by their wrong clocks, the `undecided` answers, and an end after about the volume's window of a minute.

700031700382 ran out of its five real minutes before the cap. The check restores a whole backup at one block in eight, and the idle rounds kept making that longer. Without those restores the seed passes, liar and all.

## The ranges

Each has consecutive seeds from its first.

| range | first seed | seeds | failed | CPU s each |
|---|---|---|---|---|
| plain | 31700000 | 1404 | 4 | 1.16 |
| behind | 78700000 | 300 | 1 | 1.12 |
| slow syncs, behind | 600078700000 | 200 | 0 | 2.16 |
| backups, many, behind | 790078700000 | 100 | 0 | 6.32 |
| reviews | 4700000 | 501 | 2 | 1.14 |
| backlog+brief | 77700000 | 501 | 2 | 1.30 |
| bad pages | 1700000 | 300 | 1 | 2.00 |
| lost pages | 2700000 | 300 | 1 | 1.14 |
| bitcoin | 450031700000 | 702 | 5 | 1.43 |
| bitcoin, reviews | 450004700000 | 200 | 1 | 1.43 |
| bitcoin, backlog+brief | 450077700000 | 200 | 2 | 1.45 |
| many | 500031700000 | 601 | 3 | 1.22 |
| many, reviews | 500004700000 | 300 | 0 | 1.47 |
| many, backlog+brief | 500077700000 | 200 | 1 | 1.28 |
| slow syncs | 600031700000 | 601 | 1 | 2.37 |
| slow syncs, reviews | 600004700000 | 200 | 1 | 2.77 |
| aged | 690031700000 | 200 | 2 | 2.19 |
| backups | 700031700000 | 501 | 3 | 3.50 |
| backups, reviews | 700004700000 | 200 | 1 | 3.67 |
| backups, slow syncs | 750031700000 | 300 | 0 | 3.74 |
| backups, aged | 780031700000 | 200 | 2 | 4.09 |
| backups, many | 790031700000 | 300 | 2 | 4.37 |
| backups, many, aged | 795031700000 | 200 | 0 | 4.82 |
| upgrade | 800031700000 | 401 | 0 | 1.16 |
| upgrade, slow syncs | 850031700000 | 200 | 0 | 2.24 |
| restored | 900031700000 | 100 | 0 | 0.25 |
| restored, slow syncs | 950031700000 | 100 | 0 | 0.44 |
| close | 1000031700000 | 300 | 0 | 1.43 |
| close, reviews | 1000004700000 | 100 | 0 | 1.04 |
| close, slow syncs | 1050031700000 | 100 | 0 | 2.02 |
| close, many | 1100031700000 | 200 | 1 | 1.53 |
