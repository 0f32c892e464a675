# A disk failure stops one group, not the process

## The problem
Up to 200 groups share a process, and a signer with damaged data must rebuild and never serve it. Pebble v2.1.7's source shows that it does neither by default:

- A failed write to its write-ahead log panics, in one place with a deferred unlock of a mutex that is not held, which `recover` can't catch.
- A failed manifest write calls `Fatalf`, often on a background goroutine.
- A failed flush or compaction is retried at once, for ever.
- A write-ahead log that is missing or cut short counts as the result of a crash.

## Failed writes
| Option | Verdict |
|---|---|
| Recover the panics, and let `Fatalf` end only its goroutine | On paper only. Locks stay held, and one panic can't be recovered. |
| Block for ever inside the failed file operation | On paper only. The store can't be closed, so it leaks, and every caller needs a second goroutine. |
| **Hide the failure from Pebble** (`shield.go`) | Chosen. The first failure trips a breaker, and no later change reaches the disk. The files look as after a crash, and Pebble closes normally. |

`TestAnyFailedWriteIsReportedAndLosesNothing` fails one disk change at a time, from the folder's creation onwards. A full disk must come back as itself: if it were called damage, sound data would be set aside.

## Lost data that looks like a crash
A torn last write has to be repaired, and the same bytes damaged later have to be reported. Only a record of what was synced tells them apart. Each log, and the state, has a `SYNCED` file that is overwritten after each sync and left to the kernel's write-back, so it costs no fsync.

For the state it took three tries to find what to record. `TestDamageToAnyFileIsReportedOrHarmless` refuted the first two:

1. Pebble's sequence number. The manifest's number includes writes that are only in the log, so a lost log went unnoticed (36 of 40 batches were served).
2. A count of syncs under one key. It missed the loss of a log that had a successor, and served a state with a hole (34 of 40). This showed only under the race detector, where flushes are slower. The test now holds flushes back on purpose.
3. **A tally that every batch merges into** (`tally.go`): how many batches are present, and the highest number among them.

Since [volumes](volumes.md) replaced Pebble's log, batches carry their numbers themselves. The tally is read once, to check a folder of 0.1.0.

## What is still missed
After a power loss, `SYNCED` is behind by the kernel's write-back delay, by default about 30 s on Linux. Damage to only that newest data is then taken for a torn write. The signer has an old disk, which the protocol tolerates.

Damage inside a sealed segment, a table or a full volume is found when it is read, not at the start. [Repair](repair.md) covers what happens then.
