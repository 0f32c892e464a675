# Folders are found by their owner, and never changed in place

## The problem

Three bugs had one cause: nothing in a folder said reliably what it was.

- A treasury that took an old name back ran on an old copy of that name, and paid a refused id.
- A signer repaired a damaged ledger's folder as its own.
- A failed conversion left a folder that no release opened.

And `init` failed when a group's folder was a mount, since its draft lay one level up.

## Finding a folder

| option | |
|---|---|
| Go on moving folders to follow names, with a label | Needed a name in transit, and three checks for orphans. It failed on mounts, and two cases stayed open. |
| Name each folder by its fingerprint | Old folders would have to move once, and operators could no longer tell them apart, or mount a disk there beforehand. |
| Keep the first name, and read each folder's owner | Chosen. Nothing ever moves. |

Two folders of one charter are refused. I thought of preferring the one that is not a copy. But a signer that
returns to a host brings a newer copy, and finds its older original there. The price is that `data/main.bak` now
stops a start, where 0.4.0 passed it over.

The script that found the first bug now passes for want of a second folder. It was staged anew with 0.4.0 making
both, and `TestTwoFoldersOfOneCharterAreRefused` has the case.

An earlier folder has no superblock. Its owner is read from the index, or else from the volumes, and its kind
failing that from whether it ever held a block. All of that only reads. If nothing tells, a signer refuses.

## Converting

A draft shares tables, full segments and wholly synced volumes by hard links, and copies the rest. Linking all but
the last volume is not enough: a start rewrites unsynced batches, and those can reach back into an earlier one.

A draft outlasts a restart, so that a repair is not lost with it. It records a digest of the old disk's names, sizes,
times and marks, and is made afresh if the operators have gone back meanwhile.

My first swap was committed when the draft was renamed as ready. After a crash just there, the earlier release could
run on for days, and the next upgrade would have finished the stale swap. It is now committed when the old disk loses
its name. A test ends two conversions at each of their writes, with and without a power loss.

## Other file systems

Founding, converting, repairing and setting aside are all that one swap. A folder that is or holds a mount or a
link is not renamed: that fails, or carries the operator's disk off to `damaged`. Its contents are cloned out, and
the successor's cloned in. Both steps can start over. The tests cover links at every level, and end the process
at each rename or removal. Power losses in this path are not tested, since the file system that drops unsynced writes has no links.

A second reader ran this path on the real programs, and found four faults:

| seen | cause | now |
|---|---|---|
| A ledger node was killed in its switch, went back to 0.4.0, and was upgraded later. It had 10,000,000 of its 20,000,000 satoshis. | The stale swap again: a linked disk never loses its name. | One function says when a swap is committed: once no release can run on the old contents. A linked disk first gets a format that earlier releases refuse, and keeps it while it is refilled. |
| With `current` on a mount that was 59% full, no release opened the folder after an upgrade. | After the commit, the old disk was copied back into `current/replaced`. | If `current` is a mount or a link, `replaced` lies beside it. |
| A link at `state` to a disk that was not mounted had the sound logs and superblock set aside. | A missing part is damage. | A link to nowhere stops the start. An empty mount point still looks like damage. |
| `data/main`, as a link to `data/disk1`, was refused as a second folder. | Folders were compared by name. | They are compared by device and inode. |

For the first, I thought of deleting the clone of the old disk when its swap is dropped. It is kept, since a wrong verdict would then cost the only copy.
