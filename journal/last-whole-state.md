# Damage to the last whole state

Three ways in which damage stops a group for good had been stated as limits, with no test: see [the simulation](simulation.md#two-lost-certificates-and-an-empty-disk) and [repair](repair.md).

## The certificate is lost: mended

The only whole state could not be copied, and too few signers were left to attest it again.

**Fix.** The proof is stored a second time, in pieces small enough to lie in the index, while the first copy is in a volume. The second is used only if its signatures hold.

**That was not enough.** With the simulation's exemption for lost certificates taken out, seed 4093594 still failed. It strikes that one key 1,455 times. Each time the signer wrote it again, but the state that it froze for a peer had the bad value. The server now reads the second copy too, and the seed passes.

**Tests.** `TestTheOnlyWholeStateOutlivesItsCertificate`, `TestAFalseSecondCopyOfACertificateIsNotUsed` and `TestAStateIsCopiedThoughEveryCertificateKeepsGoingBad`. Each fails without its part of the fix.

**Cost.** About a kilobyte more in two batches of each checkpoint.

## No checkpoint can be made whole: open

If signers at two checkpoints have each lost a page that changed between them, the earlier page is on no disk, and the later can't be derived without it. If the only whole state is on a disk that went back, no history leads on from it. To go on from that one would forget acknowledged requests. Keeping all history would mend the second case, at the price of a disk that grows without bound.

So the group waits. Health used to say only that a copy had received 0 MiB. It now names the epoch whose pages are missing, and the runbook has the steps. `TestAGroupOutlivesTheLossOfAChangedPageAtTwoCheckpoints` and `TestAGroupOutlivesTheLossOfEveryStateButOneThatWentBack` are expected to fail.

Seed 4110394 passes, but it plays another history by now. It had two emptied disks and three signers with gaps that nobody could fill, which leaves fewer than four intact signers. Its lost blocks were [traced later](no-copy-left.md).
