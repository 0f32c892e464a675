# Cases that no signer can tell from a sound one

Each of these is open, with a test that is expected to fail. In each, the signers see the same bytes as in another case that needs the opposite answer.

## A restore with a lapse, two rollbacks and two absent signers

Signers 0 to 4 acknowledge a request while 5 and 6 are down. The backup of 0 has lapsed, and those of 1 and 2 go back to before that. Then 0, 1, 2, 5 and 6 are restored. Their backups are those of a sound group that lost every disk just before the lapse, and any five of those must bring it back.

Waiting for a sixth would give that promise up. Having five peers record a lapse would stop a group of five at any store's outage. So only a witness helps: the group now halts on a [milestone](milestones.md) of a client, or of 3 or 4 once they return (`TestTheAbsentSignersHaltARestoreThatHasForgotten`).

`TestARestoreWithoutTwoSignersNoticesALapseAndTwoRollbacks` is the case with no witness. `TestFourCurrentBackupsBringTheGroupBack` is [the converse](five-current-backups.md), where the group waits.

## An unlisted mount that is missing at the first save

An empty mount point that no table lists is an empty folder on the data's file system. The kernel keeps nothing else of a mount that never happened. An operator who makes that folder for a backup on one disk leaves the same, and release 0.5.0 takes that.

| rule | why not |
|---|---|
| Refuse the data's file system | [Tried](operators-mistakes.md). It stopped sound groups on one disk. |
| Make no folder within an empty one | It misses `backup = "/backup"`, where the mount point is the folder. It also refuses the first of several signers under a new `backups/`. |
| Refuse under `/mnt` and `/media` | [In force](missing-mounts.md). |

`health` warns. A restore from the real mount finds no backup, and says so. The tests are in `objects/unlisted_mount_test.go`.

## Five signers, two of them on copies

Let 0 and 1 run on old copies, with 5 and 6 down. A request was acknowledged by 0, 1, 2, 5 and 6, so of the five only 2 has it. Levelling with the three originals finds it, and two copies use up the two faults, so within the model that would be safe.

But the five can't see whether they are within it. If 2 lies, or is on a rolled-back image, they see an idle group with two copies, and would forget the request. Today's rule waits for a fourth original, which is 5 or 6, and so survives that third fault. Copies are the one fault that is known for certain, and with two no margin is left. So the wait stays, and its cost is `TestFivePayThoughTwoOfThemRunOnCopies`.
