# Recovering from one peer

## The problem

Release 0.1.0 believed a chunk of history or of a snapshot when three peers gave the same hash. Two faults came from that, and 20,000 simulated histories showed neither:

- Five connected honest signers stalled. Two lagged, one had lost its disk, and only two held the latest state.
- A signer dropped its own state at a snapshot's first chunk. One liar vouched for that chunk and went quiet, and four honest signers were left with nothing.

The quorum that decided the last epoch and the five that are connected now share three signers. One of those may have lost its disk. So recovery has to work from two holders, and two can both be liars. Live agreement can't be enough. The proof must have been signed before the others went away.

## History

Every block already carries a signature, so it now also covers the head of a hash chain over the epochs. Three such signatures certify all history up to there. That was the easy half. It fails when the laggards are behind by more than the history that is kept, and for the empty disk.

## The state

| option | verdict |
|---|---|
| Keep history for as long as a member is away | About 650 bytes a request, or 110 GB a day at 2,000 a second (computed). Replay is also slower than a copy. |
| Let the empty disk count itself as one fault, and believe two holders | Within the fault model, and only a few lines. But two liars could wait for any disk to be lost, poison it, and then be three vouchers for the laggards. Today that takes three liars. Not built. |
| A running multiset hash of the pages (LtHash) | Constant work for each page. But a copy can be checked only at its very end, so a liar wastes a whole download. Dropping a merged run of the id index would mean reading it all again. It also needs hand-made cryptography. Not built. |
| **Hashes of segments of 64 pages, listed in a manifest** | Chosen. Each segment is checked as it comes, any peer can go on where another stopped, and a signer fetches only what differs. |

Storing each page's hash would have about doubled what a checkpoint writes, since it touches the ends of some 300 shelves. So only segments' hashes are stored. Pages' hashes are kept in memory for 2,048 to 4,096 recent segments, and any other is read once when it first changes. That read also checks the segment against the manifest, which finds damage that Pebble's checksums can't.

A certificate is of no use unless the holder still has that very state. I first meant to keep a Pebble snapshot for it. That is lost in a restart, and a power loss of everyone is just when it is needed. So the rule is the other way round: **a checkpoint reaches the disk only with its certificate.** It waits in memory for the two or three rounds that this takes. That removed the whole negotiation in which a signer wished for a future epoch and three peers froze their state at it.

Two things followed:

- Checkpoints fall at epochs that all signers agree on, and no longer on each one's timer.
- A signer can't flush whenever it likes, so epochs that it adopted from peers are made durable by syncing its history log, and are planned from there at a restart.

History and the copy run side by side. With one state machine for both, a liar that holds old history could feed it an epoch at a time, and keep the signer from ever starting the copy.

## What checkpoints did to the wait

In 0.1.0 each signer flushed on its own timer, and the other six carried on. Now all seven stop at the same epoch. I had thought of the hashing as a few milliseconds, and hadn't thought of that at all.

| step | p99 at 2,000/s, ms | |
|---|---|---|
| first version, one quiet machine, three runs | 54 to 63, against 42 to 47 | A checkpoint read back each segment that it changed for the first time, in 10 to 45 ms. |
| a resting segment's list of page hashes is stored, and checkpoints are 512 epochs apart | | One small read replaces 64. |
| the same, one-core machines, 30 million coins, single runs | 136 to 173, against 104 to 106 | The whole group still stood for 50 to 90 ms. |
| each signer flushes every 200 to 320 ms, and writes in its own 20 ms turn | 123 | With leases off: see [cut links](cut-links.md). |

Only the changes since the last flush are left for the checkpoint's epoch. [Performance](../docs/performance.md) has the present figures.

## A ledger restored between an attestation and its order

The outside checker killed all seven just after a payment was confirmed early, and restored the ledger. They started from the position before, which the ledger still had, applied the old reports, and said `confirmed`. They also signed the templates again, so the ledger soon held the very same entry, and nobody ever halted. I first took that for a fault of the checker's. But for a moment the answer was false, and a ledger that has lost data should stop the group. A signer now opens its first stream only after it has planned the rounds that were under way.

## Epochs from before the chain

Programs of 0.1.0 kept no chain, and stop at different epochs. Keeping the three-voucher code just for them would have meant two mechanisms for ever. Instead each such epoch is a checkpoint that stands alone, and standing messages carry a signed head. Any three signers at one epoch certify it, and a laggard copies what differs. New groups start under the old rules too, so every test passes through this path.

## Disks lost in turn

Both of these were found while the recovery rules were being modelled, and both are in 0.1.0. [Models](models.md) has the traces.

1. A signer counted as recovered once it held what four witnesses held. But it may have forgotten a block that reached none of them, and then signs a twin. Three signers that lose their disks *one after another*, each after the last was `ready`, put three twins in one round. The order split with no liar at all, and two templates spent one coin (`internal/lab/sim/lost_disks_test.go`). A signer now stays a fault until a quorum has attested two rounds past the point that it matched.
2. The four witnesses answered at different times, so several could be old disks in turn. They must now all have been running when one question was asked. That costs one more round trip at a start.

Requiring a signer to have decided as far as each witness was considered for the first, and dropped. One liar can leave two signers an epoch ahead with no certificate, and after a restart the other four would then never level. Staying out of the rounds below the matched top has the same effect.

## The bound on an epoch

The order could have stopped gathering ancestors at a size. That changes which places are settled, and so the commit rule that 0.1.0's stored blocks must still replay under. Instead the order is unchanged, and a filter after it empties the payloads beyond 6 MiB. Their authors see that their place is settled without their block, which already meant "propose it again".

## What the first simulation runs found

The first 1,500 seeds found one bug in the new code: an approval whose call had timed out was queued again after every block, so three groups never fell silent.

## Reads while a signer settles

Seed 500333 had no stall. Three liars' twins and selective sending made each round take 300 ms. A restarted signer spent eight rounds settling, and only then took the read, which needed nine more.

Nothing in a read depends on the signer being sound. Its block is unlike any of an earlier life, and its own mark counts as one of the two faults. So reads and approvals are now taken at once, and only the answer waits. The seed's quorum then resumed in 2.2 s. In `settling_test.go`, a restarted signer among two such liars answers after 2.0 to 3.2 s, against 3.5 to 5.5 s. Batches still wait, since a group that was restored from a backup would plan them before it halts.
