# Two requesters paid two copies of a file at once

**Found by** the work on [a copy of a paid file](a-copy-of-a-paid-file.md), which left it open.

**Cause.** Each run asked for repeats and then sent. Copies share no lock, so both could ask first. On real processes, two commands that were started together both passed their check in three runs of three.

| option | verdict |
|---|---|
| Send one row, and ask again | On paper. That row is still paid twice. |
| Record a cancelled id for the file first, and then ask for others' | On paper. Lists and webhooks would show requests that nobody made, and an edited copy would pass. |
| Signers remember who has asked | On paper. It needs a timer, and a restart forgets it. |
| An index of all rows across the group | On paper. It grows for ever, and would tell one treasury of another's requests. |
| **The plan looks as the row arrives, if the row asks it to** | Built. |

**Fix,** in plan 6. A withdrawal with `"if_repeat": "stop"` is `ambiguous` if another past or present requester has the same one. `withdraw --file` sets that on every row that `--repeats` doesn't cover. Neither run stops at such a row, so between them they pay each row once.

To 0.5.0 the field is unknown, and its item invalid. Plan 5 stores a hash of an undecided batch's items, so it must see the very same blank item: `Batch.UnderPlan5`.

**Cost.** For such a row, every signer makes one look-up for each other requester that the treasury has had, and reads the batch with the slower, general parser. Two racing files of 10,000 rows, among 31 requesters, ended in 5.2 s with each row paid once.

**The first version** searched only the policy in force, and set the field only where there were other requesters. An independent tester paid a file twice by adding or dropping one while a run was held up (`TestAGuardOutlastsChangesOfRequesters`). A run that is held up for over 2,097,152 requests can still miss the other's row, since the plan reads no older record.

**Tests.** `TestTwoCopiesThatAreCheckedAtOnceArePaidOnce`, `TestAGuardedWithdrawalStopsAtAnothersThatCameAfterTheSearch`, `TestPlan5TakesIfRepeatForAnUnknownField` and `another-requester.txtar`.
