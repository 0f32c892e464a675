# No restore without a word

## The problem

A restored backup made itself an original once four peers on current backups had answered, and none knew better. Four expected failures showed a group coming back from stale backups, and forgetting acknowledged requests: backups that were left while out of reach, those of 0.5.0 that were never reached again (twice), and one lapsed beside two rolled back.

Each had been narrowed by one more detector: a store's identity in every entry, a last entry that disclaims a store, `BACKUP-…` notes, `LEFT-…` marks beside the key, a second reading of the backup at each start, and a waiver for `backup_required = false`. None could end the class. Seven backups of one earlier moment are byte for byte those of a group that lost its hosts at that moment.

## The rule

Without four originals, five operators each name the point that their own signer shows. Evidence only ever speaks against a copy.

- **The point** is the signer's last epoch and the start of its outcome's hash. The command shows it with the group's time and last request, and a second run must name it. So nobody gives the word without having been shown what it is for, and an old script that ran `quorate moved` records nothing.
- **A veto** is a known lapse, or a later block of that signer. Its word then doesn't count, and its statuses say that it is not intact, so nobody gets level with it. Saying that in the existing field needed no new message.
- The veto by later blocks now holds for plain copies too, whose extent is read from their logs. A copied backup keeps its claim. Before, losing the claim was the safe side; now a claim can only be refuted, so keeping it is.

All the detectors above went, with the waiver. Switching a backup off no longer waits for peers.

## Options

| option | why not |
|---|---|
| Another detector | See above. |
| Statuses carry the point, and five must be equal | The format of a status is frozen while signers of 0.6.0 can connect, and equality adds nothing. Any quorum that gets level includes three signers whose operators have spoken, and each holds its own point. Equality could also block: a moved folder can hold an own block that it may not send yet. |
| Only the signer's present point counts | Tried first. In a test, a signer decided one more epoch from its peers' blocks between the two commands, and refused a true word. Any point that it has shown in this run now counts. |
| The point in `health` | Requesters read that, and the last request may be another's. |
| Ask through the old file `MOVED` | A signer of 0.6.0 that still runs under a new command would take the question for a word. The files have new names. |
| An emptied signer's word doesn't count | Four reinstated disks beside three empty ones need it. So operators can get past three lapses by emptying those folders. That leaves four backups that nothing speaks against, which share two signers with any quorum, and the operators' word. |

## The pause under plan 6

Plan 7 gives the first vote to pause a kind that no change of rules voids. A group that is restored from backups of 0.6.0 begins under plan 6, so it needs something else.

[An earlier attempt](a-moved-group-was-ready-before-its-pause.md) waited for the pause itself, and a lone word then left its signer unready for good. The signer now waits until the last change of rules that it has seen is committed. The five blocks that commit it were made after it, and carry new votes. So by then the group is paused, or too few have spoken. A test cuts the power at 40 moments of a change: without the wait, the twentieth had a signer ready before the pause. Two of 50 seeds with backups had also failed so, since a resume was now under way at their move.

## A backup that is ahead

A signer refused to overwrite a backup that was ahead of its disk, but treated that like any failure of the store: it lapsed, or chose progress, and went on. Seven real signers on rolled-back images took a refused id anew.

The first idea was to refuse only the lapse. That misses an image from a time when the signer had lapsed already, since it then waits for nothing. So the finding stops every signature, and a start hears the backup before it settles, for at most 1.2 s.

## Cost

After a total loss, five operators run two commands and a resume. With three lapsed backups, the operators could formerly call the folders moved; now they salvage.
