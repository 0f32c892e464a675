# A signer's own facts go in a superblock

## The problem

A signer knows a few things that no peer can tell it: whether it is intact, the bounds of its gaps, a halt, its
marks on the ledger, and which checkpoint its logs lead on from. They were keys of the state, in the same index and
volumes as millions of replaceable pages. Each way to lose them had got its own patch:

| patch | against |
|---|---|
| vital: flush the index at each change | lost batches |
| repeated: write them again in each volume | lost tables |
| guarded: a key that says the first patch was in force | runs of an earlier release |
| the certificate in 255-byte pieces | a bad value in a volume |
| the epoch in two batches | one lost batch |

The patches went by lists of keys, and the noticed point was on no list: one bad bit set it back in silence. Losing
a table and a part of the newest volume still made a signer forget, and four such signers stopped a group for good.

## Options

Measured with `go test ./internal/base/store -run xxx -bench ADurableChange -count 3`, on ext4 in a busy virtual machine.

| one durable change | ms, three runs |
|---|---|
| a key, synced (the noticed point before) | 0.38, 0.36, 0.33 |
| a key, synced and flushed (a vital key before) | 2.01, 2.00, 1.92 |
| a fact in the superblock | 0.38, 0.39, 0.37 |

- **Make every own key vital, by its prefix.** The smallest change. A far signer stores its noticed point up to eight
  times a round, at five times the cost, and all five patches stay.
- **Two banks, written in turn.** One fsync. Not built: if the newer bank is damaged, the older one looks just as it
  would after a torn write, so a fact would again go back in silence.
- **All copies at each change, a file at a time.** Chosen. Two fsyncs, as a synced key had. Once a write has
  returned, any one of the four copies has it, and a crash tears only one of the two files.

The last signed round stays in the log's mark. It changes every round, and there it shares an fsync that is needed anyway.

## What changed with it

Facts are no longer atomic with the state, and the proof of the checkpoint had relied on that. It is now two facts:

- The *proofs* are written before each checkpoint, and list all that a crash could leave. The one to use is found
  by the manifest's hash. That adds two fsyncs to a checkpoint, which signers take in turn. Its effect on the tail
  of the wait was not measured.
- The *floor* is raised after the state is synced, and before the logs are pruned, off the loop.

So the store no longer guesses whether lost batches mattered. It says only that the state is suspect, and the group
compares that with the floor. A state that has gone back counts as a gap, which needs no intact peer.

I first let a signer that had lost all four copies keep its state, as one that is not intact. On an upgraded group
it then failed to start, since it no longer knew its era. It now sets the disk aside, and rebuilds.

## Earlier folders

The store lifts the old keys into the superblock once, in the draft. I first dropped the guard there too. That made
a folder of 0.4.0 with a lost end of its volume forget, which 0.4.0 itself would not, so the guard is still read.
Lost tables together with lost batches, at that first start, still make a signer forget.
