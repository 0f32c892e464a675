# Cases that no signer can tell from a sound one

Each of these is open, with a test that is expected to fail. In each, the signers see the same bytes as in another case that needs the opposite answer.

## A restore with a lapse, two rollbacks and two absent signers

Signers 0 to 4 acknowledge a request while 5 and 6 are down. The backup of 0 has lapsed, and those of 1 and 2 go back to before that. Then 0, 1, 2, 5 and 6 are restored. Their backups are those of a sound group that lost every disk just before the lapse, and any five of those must bring it back.

Waiting for a sixth would give that promise up in every restore of five, since the signers can't pick this one out. Nor would the operators' word add anything: the lapse came by itself, and one who knew of the rollbacks would not have restored. Having five peers record a lapse would stop a group of five at any store's outage. So only a witness helps: the group now halts on a [milestone](milestones.md) of a client, or of 3 or 4 once they return (`TestTheAbsentSignersHaltARestoreThatHasForgotten`).

`TestARestoreWithoutTwoSignersNoticesALapseAndTwoRollbacks` is the case with no witness. `TestFourCurrentBackupsBringTheGroupBack` is [the converse](five-current-backups.md), where the group waits.

## An unlisted mount that is missing at the first save

An empty mount point that no table lists is an empty folder on the data's file system. The kernel keeps nothing else of a mount that never happened. An operator who makes that folder for a backup on one disk leaves the same, and release 0.5.0 takes that.

| rule | why not |
|---|---|
| Refuse the data's file system | [Tried](operators-mistakes.md). It stopped sound groups on one disk. Built again: new groups that were set up as the manual of 0.5.0 allows stayed `recovering` at all seven signers. |
| Make no folder within an empty one | It misses `backup = "/backup"`, where the mount point is the folder. It also refuses the first of several signers under a new `backups/`. |
| Refuse outside the data's own tree | [In force](missing-mounts.md#outside-the-datas-tree). |
| Refuse within it too, except on regtest | [In force](missing-mounts.md#within-the-datas-tree). |

`health` warns. A restore from the real mount finds no backup, and says so. The tests are in `objects/unlisted_mount_test.go`.

## Left backups beside bare keys

Let all backups go out of reach at one moment. In one run the hosts are lost then. In another the signers move to new places, refuse a request, and are lost before the old places return. Both are restored from the old places, with keys from a safe.

A restore reads the backups, the keys, the ledger and the peers. Nothing wrote to the old places or the safe after that moment, a refusal leaves nothing on the ledger, and the peers are restored alike. So both restores read the same bytes, and the first must come back. Only a [mark](one-kind-of-mark.md) or a client's milestone differs (`TestLeftBackupsDoNotPassForCurrentBesideBareKeys`).

An image of all backups is the same case. So is a copy in a bucket of the same name at another server, since S3 gives a bucket no identity, and one server has many names.

## A rehearsal at the live addresses

In one run, operators move a group to copies of its folders, remove a stolen key, and later start the old originals by mistake. In another they do just the same, and call the copies a rehearsal. Keys, addresses and folders are alike. So is the ledger, if nothing was paid. Only the intent differs, and a command's milestone must halt the first group, or that pays the thief.

| idea, on paper | why not |
|---|---|
| Keep no milestone from a group that ran on copies | Every group that was ever moved or restored would lose its witnesses. |
| Name the ledger in the file | A copy of the ledger has the same history. |
| Have only the command refuse | The thief's calls go on. |

So the manual has a runbook for rehearsals, which leaves no file behind. The way out was tried on real processes. As first written, it halted the group twice, since another key's file held a later epoch. It now begins by deleting the files. One lift then sufficed, with backups, and held through a kill of all signers and an emptied disk. The test is `TestARehearsalAtTheSameAddressesHaltsNoLiveGroup`.
