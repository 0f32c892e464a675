# Halted signers sent a thief's transaction again

**Found** by an independent tester of the runbooks. A group halted on a theft, which the node later dropped. The signers put it back, and btcd refused the operators' rescue as a conflict.

**Cause.** The poller sent every vanished spend of the group's coins again, whoever had made it. It outlives a halt, and commands run it too.

**Fix.** The follower tells the adapter which spends are templates in flight, and only those are sent again. None is while no stream is open, since a halted group's own payment would block a rescue as well. Commands recognise nothing.

Removing the resending would also have done, now that [peers sign again](signing-for-stragglers.md). But that takes five signers, and this takes one.

**Cost.** A halted group no longer keeps its last payments in the mempools.

**Tests.** `TestASpendThatIsNoTemplateIsNeverSentAgain` and `TestASignerThatHasHaltedSendsNothingAgain`.
