# A backup that is never behind

Rule 5 no longer holds: [a restore now needs its operators](no-restore-without-a-word.md). The other rules stand.

## The problem

Losing most disks meant a salvage and a new address. A copy of a folder can't prevent that. It lacks whatever came
after it, and a refusal or a pause leaves no trace on the ledger, so copies [wait for their operators](explicit-restoring.md).
The aim is a copy that can prove that it lacks nothing. This argument was written before the code, and needed one addition.

## The rules

1. **Write ahead.** A signer sends and counts a block or a statement only once its backup has what that rests on.
   The backup is then what the disk would be after a power loss, which the protocol already survives.
2. **Lapse first.** To go on without its backup, a signer signs a *lapse* with a rising number. It waits until four
   peers say that they have recorded that.
3. **Recorded means in the backup.** A peer says so only once its own backup has the lapse. A peer that never had a
   backup needs only its disk, since it comes back with that or with nothing.
4. **A backup claims a lapse's number only when rule 1 holds again.** A write that was under way during the lapse
   still has the old number, however late it lands.
5. **A restored disk is a copy.** It becomes an original once four *witnesses* have answered, and no peer that it hears
   knows a later lapse of it, or holds a later block of it. A witness is on an intact original, or on a restored backup.
   Otherwise it stays a copy, and gets level with four originals, or waits for the operators.

The claim is the value of the fact that already marks a copy. So whatever finds a restored folder copied again voids
the claim without knowing of it. The check against the ledger follows, as at every start.

## Why that is safe

Say a signer went on unbacked. By rule 2, four of its six peers had recorded that. By rule 3, they still know it, whether
they come back on a disk or from a backup. That holds even if their own backups lapsed later, so the argument has no
circle. Any four witnesses include two of them. If one of those lies, the other shows the lapse. If both lie, the old
disk is a third fault, which the group never promised to bear.

Lapses are signed, so no peer can void another's backup. Every status carries all that its sender knows. So a signer
that lost its disk has them again before it is level, and so before it is a witness.

## Why the group comes back

Each lapse leaves four backups that work, so at most three signers are unbacked. After a total loss those four clear
themselves, and the others get level with them.

Four backups that fail together could void themselves at the other three, though nobody went on. So a signer signs a
lapse only if four peers say that they could record it. I took that for enough, and the simulation showed that it isn't:
two of the four were also mute, so their last word was out of date. A restored signer now also dismisses a lapse that
fewer than four peers' backups know. One liar could feign that, so all six must be witnesses, and none may hold a later block.

## The cases

| case | what happens |
|---|---|
| The newest objects are lost | Each entry is also written as `log/head`. If only the last entry is lost, the head has it. If more are, or the head is, restoring fails. |
| The whole backup is put back to an earlier time | It is whole, and can't tell. Any peer that holds a later block of the signer keeps it a copy. A restored signer gives all peers two seconds to say so. |
| The backup's host loses power | The entry that was being written may be torn. It never became the head, so nothing rests on it, and it is left out. |
| Two processes write one backup | Entries are create-only, and chained by hash, so no restore mixes the two. Whoever loses a number begins again, and its health fails. They share a key, so they are one of the two faults anyway. |
| The signer restarts | Its disk and its backup may each have a block that the other lacks. It sends nothing of its own until it has saved its state and logs anew. Only changed segments are written. The old backup is in force until then, and still true. It now [bridges](bridge-to-the-last-checkpoint.md) that wait where it can. |
| It installs a peer's state | The same. No mark of a gap is needed, since nothing rests on the new state before it is saved. |
| A backup is switched on | The same. If the first upload is long, the signer lapses meanwhile. |
| A backup is switched off | The disk remembers that it had one, so the signer lapses. It records no lapse for others, since its old backup could be restored as a witness. |
| A signer starts on an empty or copied folder | It leaves the backup alone until it is level. A supervisor that restarts seven wiped signers destroys nothing. |
| It starts on an old image of its disk | It refuses to replace a backup that is ahead of it. Seven such signers wait, where without backups they would go on. |
| The operators chose progress | With `backup_required = false` a signer goes on within two seconds, recorded or not. Its backup can't know whether that happened, so it never claims anything, and restores as a plain copy. The choice [counts only once the backup has it](operators-mistakes.md). |

## What it can't do

- If every signer that comes back has a backup from one earlier moment, nothing but the ledger can tell. The same holds
  for old backups that the group has left for new ones.
- A lapsed backup is a witness to lapses, but not to later blocks. So it [can't expose](ten-thousand-seeds.md#a-restore-that-forgot)
  a peer's backup that was put back.
- A liar can claim to hold later blocks, and so hold up a total restore. Health names it, and the others go on once it is stopped.

## The argument in short

A restored folder counts as a copy until four peers have answered it, each from its own disk or a current backup. [Lapsed ones once counted](five-current-backups.md), as above. Those include two that recorded any lapse. It stays a copy if any peer knows of a lapse that the backup has not made up for, or holds a later block of that signer. A copy catches up from four signers that are current, and every signer then checks the ledger.
