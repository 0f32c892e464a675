# What the backup costs, and what its tests found

[The rules](backup-never-behind.md) make every round wait for a write. The aim was a p99 of at most 1.5 times that
without a backup. **It was not met here.**

## Choices, made by reasoning

| choice | why |
|---|---|
| History goes to the backup as well as blocks | It about doubles the bytes. But the backup's state is older than the disk's, and replayed epochs are in no block. A signer that lags would otherwise save its state at each replay. |
| Every start saves the state again | Going on from the old log would need rules for blocks that only one side has. |
| One checkpoint is kept, not two | Nothing could safely fall back to the older. `verify` starts again if the signer overtakes it. |
| A signer with a backup sends no notices between blocks | Each would have to wait for a write. The cost to far-apart signers was not measured. |

Segments lie under their own hashes, so an archive can read them singly. A save keeps all that the manifest lists.

## The tail

All runs used `quorate dev` and `quorate bench --dir` at 2,000 a second. The signers, the ledger and the load shared four
cores, and one ext4 disk with other heavy work. So the figures are noisy.

| seven signers | p99 without, ms | with |
|---|---|---|
| At first | 130, 125, 144 | 461, 602, 813 |
| Saves are paced, and members take them in turn | 178, 194 | 378, 314 |
| An entry's file is named before it is synced | 101, 157, 144 | 237, 272, 224 |

At first all seven saved at one moment, for 1.1 s. Then a new file took 1.8 ms, against 0.5 ms to overwrite one. I
expected to need a preallocated log. With four signers, in two runs each:

| an entry is | p99, ms |
|---|---|
| not written | 131, 65 |
| synced, named, and the name synced | 168, 109 |
| named, and then both are synced (chosen) | 117, 78 |
| named, and synced only in a preallocated log | 123, 93 |

Three later pairs with four signers gave 155, 82 and 72 ms against 70, 39 and 42. In all these runs the backup's write
began only after the signer's own sync. A trial that overlapped them, on three one-core signers, gave 66 and 106 ms
against 92 and 162.

## Restoring

Seven signers with 3 million coins and 361,000 ids were restored at once in 0.8 s, from folders in the kernel's cache.
They were ready after 2.8 s, and had paid after 4.2 s. A backup took 148 MB, beside 134 MB of data. Larger states were not run.
With five signers up and one backup gone, a payment took 1.7 s.

## What the tests found

- Ending the backup's run whenever the state was dropped was wrong. A signer that reloads after a bad page can't save
  that page. Only a peer's state ends a run now.
- SeaweedFS 4.18 let exactly one of eight racing writers create an object, but left three waiting for over 10 s. With eight, the check timed out in 4 of 10 runs. The waits are the server's: one of three `curl` calls waited 2 s too. The check now races three within the time limit, and then eight, who may ask once more after a timeout. Three were not really weaker: a folder that was changed to look and then write was caught in 187 of 200 races of three, and in 177 of eight.
- The rules cover for each other, so total losses alone found only two of the first seven planted bugs. The simulation
  now also restores a backup as a block is sent, and looks for each recorded lapse. The first 30 seeds from
  700,000,000,000 catch eight of the twelve `backup-*` bugs. Directed tests catch `claims-early`, `lapse-ignored`,
  `entry-unchecked` and `replaced-by-a-copy`.
- First writes to a new SeaweedFS sometimes timed out. Probing until a write succeeded didn't help. Its log showed why: for
  15 s after its election it makes no second volume, and only some writes get through. The script now waits that out.
