# The state keeps a mark of each epoch's tree

## The problem

After most disks and their backups have gone back in time, a newer disk, backup or client should halt the group. A reviewer's two tests showed that it didn't always:

- A signer judged a milestone by a list in memory, which began at its start. Once the group had passed the forgotten epoch and restarted, nobody could judge. Each era begins with a start.
- A newer disk followed any certified era whose base was above its own last epoch, and so erased the only copy of a request. Another history has the same numbers.

Both lack the same thing: a way for any later state to say whether it descends from a given epoch.

## Options

| option | verdict |
|---|---|
| Judge by the backup's trace, which has the last request and some counts | Reasoned only. Nobody signs a trace, so one liar could halt a group with it. A client's milestone names no request either, and a request leaves the disk after two million more. |
| Add a receipt for a request to each milestone | It proves that request, but clients don't send one, and a change of rules has none. |
| Keep the list on the signer's own disk | It needs no new plan, but a copy of the state leaves a gap. A group whose disks were replaced in turn would again know nothing. The test's case `copy` does that. |
| **Keep the list in the replicated state** | Chosen. It outlasts restarts, copies, restores and eras, and the checkpoint's certificate covers it. |

Each epoch with a tree takes five bytes: its place in a page of 256 epochs, and four bytes of the root. Every such epoch has a request or a change of rules, and a request keeps about 60 bytes on the disk for good. So the trail adds 8% at worst, and under 1% where epochs have ten requests. Four bytes suffice, since a false match only lets a forgotten milestone pass, and nobody chooses the roots.

Plan 6 must store what it did, so under it the same pages stay in memory.

## Following an era

A signer that is offered a later era answers with its milestone, and moves on only when a peer of that era says that its history has it. A peer that lacks it halts, as for any milestone. A signer whose own state is the era's first asks nobody.

One peer's word is enough. Three would cover a liar as well, but that liar matters only once the fault model is broken already, and a signer that the quorum needs could wait for ever for a third. A signer without a usable state asks nobody either: if every disk has a damaged page, they must all be in one era to mend each other.

## A signer endorsed an era while its backup was ahead

A signer that spares its backup, because it was emptied or copied, sent its endorsement without looking at what the backup had shown. `TestASignerWhoseBackupIsAheadEndorsesNoEra` leaves four rolled-back signers at the end of an era, and an emptied one gave the fifth signature. It now waits until the backup has answered or failed, and is not ahead.

While reading I also found that a signer stopped showing its backup's milestone to a peer once both attested the same head. That says nothing of a milestone which the signer itself lacks, so it now always shows that.
