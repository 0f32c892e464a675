# A round waits for one fsync

## The problem

With syncs of 2 ms and a backup, a trace showed a block held for 7.2 ms on average, in a round of 11.3. The log took two fsyncs in a row: the records, and then the mark beside the tripwire. The backup's folder took two as well: the file, and then its name. A request passes six or seven rounds.

The mark came second for a reason. If it reaches the disk before the records, a plain power loss looks like damage, and the signer waits for a block that nobody has. If nothing waits for it, [damage looks like a power loss](unsynced-mark.md), and the signer forgets a block that it has sent.

## Options

| option | verdict |
|---|---|
| Send after the records, and let the mark trail | An earlier study timed it and rejected it. One flipped bit after a power loss makes a signer forget. `sync-mark-trails` shows that in the model. |
| The same, and have the backup say at the next start whether the block was sent | On paper. A start must then fetch blocks from the backup, and one whose store is out of reach can't tell. That makes a fault of a signer that is none today. |
| Sync the records and their second copy at once, and call it torn if both are bad | On paper. Damage to both files then passes unnoticed, and today it doesn't. |
| Send unsigned drafts while the sync runs | On paper. It changes the order's messages, and a liar can withhold its signature. |
| **Sync all at once, and let the disk prove that a sync never ended** | Chosen. |

## The proof

A power loss leaves each sector either as it was or as it was written. Damage leaves something else. The log's own sectors can't show the difference, since they held zeros, and damage often leaves zeros. But the mark's file already had a ring of second copies, whose sectors hold earlier records. So the mark now lists the checksums that those sectors had. If one still has its old checksum, the sync never ended, nothing was sent, and the mark goes back. Otherwise the mark stands, as it always did.

The mark names the new length, and the list is only an excuse. I first had it the other way round. Then damage to the list alone would have hidden damage to the records.

A sync waits for the records as before if it is over 43 KiB, if the ring is still growing, or if a sector of it is blank. So full load is untouched, and so is the first second of a new folder.

| trap | what is done |
|---|---|
| The ring was padded with zeros, which damage can bring back. | It is padded with noise, and each copy begins a sector. |
| A copy can now outlast a record that the power loss dropped. The signer signs that round again, and later damage would bring the first block back. | Each start writes the ring anew from the log. I found this by reading the ring's old invariant, and the model doesn't cover it. |
| A tripwire that names the new length could reach the disk alone, and make the folder a copy. | Beside the sync it gets the old length less one, which still differs from any copy's. It gets the new length just afterwards, and that is synced with the next block, or within a second. |
| Release 0.6.0 doesn't know the list. | It sees a mark that stands, which is the safe side. A clean stop removes the list. |

## A copy that got past it

At first this gave up one case. A copy lacks exactly the last sync, the power fails within a second of that, and the program that puts the copy back skips the tripwire for its date. The signer then forgot a block that it had sent. The disk looks exactly as after a power loss in which only the tripwire was written, so no start can tell the two apart.

| option | verdict |
|---|---|
| Sync the tripwire after the records again | It is safe, and brings back the second fsync of each round. |
| Take that disk for a copy | On paper. One power cut of all signers could then make several copies, and stop the group. |
| Watch the mark's time of change | On paper. A `chown`, or a clock that is set back, changes the answer. |
| **Give the tripwire the records too** | Chosen. The start needn't know which it was: it appends the records to the log, which is right in both cases. If the spare is torn, the sync never ended. |

**What it costs.** A small sync writes its records a third time, beside the other two. The tripwire beside the log takes 44 KiB more. Release 0.6.0 takes that file for a damaged one, so a signer that goes back to it after a crash has only its other tripwire at that start.

The backup's folder already named a file before it synced it, so its two fsyncs simply run at once.

## Checks

`models/sync.pml` has the sectors, the power loss, any damage, a copy that is put back, and more power losses in the start. It catches six planted errors. The store's tests tear real syncs by the sector, and damage each combination of five places in three ways. In the simulation a power loss before a sync of the logs now tears one of the real log, and damage at a log's end strikes a sync of the new kind. Copies need a real file system, so only the store's tests and `test/backup` put them back.
