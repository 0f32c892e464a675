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
the successor's cloned in. Both steps can start over. The tests cover links at every level; crashes in this path are
not tested, since the file system that drops unsynced writes has no links.
