# A signer that was not intact ignored how far it had signed

**Found by** an independent tester of the store's mends. Two signers had old disks. A third lost the tail of its log, its second copies, a table and a part of a volume. It levelled as an empty disk does, and ten ids were paid twice. That is three faults, and so beyond the promises. But the third signer's mark still had its exact bounds.

**Cause.** Bounds were enforced only for a signer that had been intact. Each of the three places that take integrity away dropped pending bounds too, and a salvage that couldn't bound everything reported none.

**Fix.** Bounds and integrity are independent. A signer first makes up for whatever it knows that it had, and then levels if it must.

**Test.** `TestASignerThatIsNotIntactDoesNotSignAgainARoundThatItKnowsOf`. Without the fix the signer signs two blocks in a round.

**Cost.** Such a signer now waits for a lost block, as an intact one does. The runbook's way out is the same.

**The models.** `forget.pml` lets a signer that has lost its integrity forget everything, which allows all that the program now does and more. So it is unchanged.

## Two more of that tester's leads

**Five zeroed tails** stopped all seven in 3 of 6 runs. Every holder had lost over 20 small rounds, and the second copies covered 16 syncs, though all of it took a few sectors. They now cover 256 KiB as well, which each group's mark can grow to. A rebuilt log, which had no second copies, now has them. If three signers of 0.3.0 lose their tails, their last blocks may have no copy at all. They then wait and name the round, as they should.

**No acknowledgement beside 0.2.0.** The script asked for a receipt, from a quorum with two signers of that release and two down. Without `--receipt` the requests are acknowledged, and paid once.
