# A wallet's sequence passed for a tag

**Found by** an independent review of the design.

**How it showed.** It was found by reading. Some wallets give each input the sequence 0x80000000. A salvage would have kept such a theft or move as unassigned in spite of `--foreign`, and `resume` would have taken it for the group's last payment.

**Cause.** That value is in the range of tags.

**Fix.** It counts as none. Any wallet can still choose a sequence that looks like a tag, so we looked for places where the look alone removes a doubt. There was one: a salvaged successor skipped its predecessor's late payments if any spend had a tag. It now goes by its own confirmed records.

**Cost.** One true tag in 2³¹ has that value. Its payment is then unassigned if no folder confirms it.

**Test.** `TestAWalletsDefaultSequenceIsNoTag` and `TestASecondSalvageHandsOnWhatTheFirstGroupPaidLate`.
