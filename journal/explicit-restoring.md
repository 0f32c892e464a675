# Restoring is an explicit act

## The problem

Seven folders were copied, a stolen key was removed, and the copies were put back. The group said `ready` and paid
the thief. Only a forgotten spend could halt it, and a pause, a policy or a refusal leaves none.

## How a copy knows

| evidence | misses | false alarms |
|---|---|---|
| Inode and time of birth of the folder | Anything put back over it: `cp -a`, `rsync`, `tar` | none |
| The same of a file | Hard links; `cp -a` and `rsync --inplace`, which keep the inode | none |
| A file's time of change | `rsync`, which skips a file that looks the same | `chown -R`, a relabelling, a backup by hard links |
| A file that is renamed at every sync | | Tools that walk a running folder would keep missing it |
| The host's name | Every restore on the same host | Containers |

These were judged by reasoning. The choice is the first, with a *seal*: a file that holds its own inode and time of
birth, and is replaced at each start and stop, and each second while blocks are written. Old text in a later file shows
a restore in place. Tests run eight ways to restore, with the real `cp`, `tar` and `rsync`, and five harmless changes.
Without the seal, five of the eight go unnoticed. Without the folder's own inode, the one by hard links does.

One seal was not enough. With only `state`, `blocks` and `history` put back, as from backups of their own disks, seven
paused signers said `ready` and paid. So the log of blocks has a second seal, at one more fsync a second. Recording
the parts' inodes would have missed a restore in place.

A damaged seal counts as sound. Otherwise one bad bit on four disks would stop a group.

## What a copy does

It levels as every start does, but copies don't count for each other. So one moved signer needs nothing new. A
fleet's move marks the folder as a copy too, which replaced setting it aside, and a rule on when that was safe.

## The operators' word

It can't be an ordinary approval, since nothing is ordered yet, and a signed one could be replayed after the next
restore. Each operator tells only its own running signer, through a file that the signer deletes, and statuses carry the
word for that run. It is never stored, so no backup has it.

The group then pauses by ordinary votes, which the signers put in their first blocks. The plan needed no change. A
signer takes requests only once a quorum has attested an epoch that lies above those blocks.

## The rules that guessed

Three rules had a signer give up its history because its peers seemed to be on a better one: by foreign blocks, by
unfit history, and by being disowned. They emptied a lone newer disk among restored ones. Copies no longer make a
second history, so all three are gone. After a rollback of disk images, a signer that is left on the abandoned history
now stands still until its operator empties it.

The rules that only refuse stay, since images still can't be told: the halt and its quarantine, no request before the
ledger's check, foreign blocks, present dissent, and the two checks on a copied state.

Two older scripts needed a restored group to run and halt, which copies no longer do. They were staged anew with
five operators wrongly vouching, and pass. `test/cli/operators.txtar` does the same.

## What is left

An image of a disk has the same inodes, and so has an original that is put back. With three or more, the group can
go on without what left no spend. A receipt that a client shows, or a spend for each change of rules, could reveal
that. Neither was tried.

Images also make a second history. If one such signer stays up when the newer disks are put back, an empty signer can
follow it, and a liar can use its blocks to make a sound signer diverge. Both tests are still expected to fail.
