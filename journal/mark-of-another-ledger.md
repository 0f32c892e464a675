# A mark from the wrong ledger held up every read

**Found by** an independent tester of the core, on real processes.

**How it showed.** The ledger moved, and one signer went on following the old node, which got 30 deposits. It halted, its operator mended the directory, and all were ready. Once two others had stopped, every status and balance timed out, and so did `pause`, while health saw nothing wrong. Neither a restart nor an empty disk ended it, but only the true ledger's reaching that position.

**Cause.** A [mark](../docs/reads.md) is a bare position, and only ever rose: at its signer, who also got it back from its old blocks, and at each peer. A read waits for five marks.

**Fix.** When a stream first reaches the ledger's end after a start, the signer cuts its mark to that. A peer takes the mark of a signer's latest block, if that is sure of it, even if it had a higher one.

**Why it is safe.** An early confirmation is of an entry that the ledger has, so the cut leaves every one covered. A ledger that has lost entries is caught by hashes, not by marks: before the first stream the signer applies what was under way, and it keeps the point of its last notice. A sure mark covers every spend up to its author's start, and polls have always gone by that alone.

**Not chosen.** A warning in health, which would leave the group without reads until someone had sent it thirty deposits.

**Test.** `TestASignerThatFollowedAnotherLedgerHoldsUpNoRead` fails without the fix. The tester's script passes in its three forms.

**Cost.** None in speed. A signer that is started on a stale copy of the ledger can now forget a true mark, and so counts as one of the two faults until it has read the right one.

## A restart without the ledger

A tester of the fix restarted the mended signer while the ledger was down. Its own old blocks gave it the mark back, and only a stream cuts that. With five up, statuses and `pause` timed out. After 1,500 more reads those blocks had aged out, and it no longer showed.

I didn't try a mend. It would have a signer believe a lower mark with no ledger to check it by, and marks are what keeps a status from going back. `TestASignerThatFollowedAnotherLedgerHoldsUpNoReadAfterARestartWithoutTheLedger` is expected to fail.

**Mended later.** The signer needs no ledger to believe the lower mark. Its own later blocks state it, and were sure of it, and its peers already go by those. Until it attests anything after a start, it now does the same. If its last blocks were lost, it may recall too low a mark, as after a lost disk. The doubt that follows every start covers both. The test is now an ordinary one, and restarts twice.

| not chosen | why, on paper |
|---|---|
| A hash in each mark | A reader can compare hashes only at positions that it has reached, and the harmful mark is beyond those. |
| Pinning the ledger's identity | The wrong node is a copy of the right one, and so has its identity. If copies got new identities, a restored ledger would get one too, and signers must halt on that. An unrelated ledger already fails on the hash of the last applied entry. For the same reason an identity doesn't mend [the notice from another ledger](notice-from-another-ledger.md). |

## A block that was on its way to the disk

An independent tester of the disks saw the reads hang again, in two of four runs. The signer signed a block with the old mark, then cut its mark, and then accepted that block, whose sync had ended. That raised the mark again. After the cut, an own block now counts only up to the ledger's end that the cut saw (`TestAnOwnBlockFromBeforeTheCapDoesNotBringItsMarkBack`).
