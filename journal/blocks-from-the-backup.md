# Five signers waited for a block that lay in a backup

**Found by** a review of the known issues. Damage took both copies of a block from a signer, and no running peer had it. Payments stopped, though the signer's backup had the block.

**Cause.** A signer with [gaps](log-gaps.md) asked only its peers. Of its backup it read only the last round.

**Fix.** That read now also returns the blocks of the rounds that the gaps bound. They are checked and added as a peer's are.

- An own block is left out if the mark doesn't say that it was signed, or the log has one of that round. After a power loss the backup can hold a block that was never sent, and was then signed anew.
- A signer that lacks a parent of its last block keeps its gaps until it has read the backup. The first try missed that: the gaps were made up at once, and the backup was never read. Keeping all gaps that long would let a hung store stop a signer that needs nothing from it.

**Cost.** A start with gaps reads the backup's log once, which is up to about 128 MiB.

**What remains.** With no backup the block is nowhere, and [signing it again](giving-up.md) has paid an id twice.

**Tests.** `TestFiveSignersPayThoughOneHasItsLastBlockOnlyInItsBackup` and `TestFiveSignersPayThoughOneHasAParentOfItsLastBlockOnlyInItsBackup`.
