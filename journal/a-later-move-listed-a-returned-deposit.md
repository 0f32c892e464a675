# A move to a later group listed a deposit that had gone back

**Found by** an independent tester, on both ledgers. A deposit came while its group was dead. The first move called it uncleared, and the successor sent it back. That group handed over to one that didn't screen. A late move there listed the same deposit as one to credit, so its customer had the money twice.

**Cause.** A move judged the old group's deposits by the charter that it went to. But each list has every deposit so far, so it must not be bolder than an earlier one.

**Fix.** A move goes by every charter from the old group's own successor to its target. A deposit with no record is uncleared if any of them screens. Whether the salvage was in doubt is read from the first, and a later group's checks no longer make a folder trusted.

**Cost.** If an earlier heir screened and the target doesn't, a late deposit stays behind, even one to a treasury that never screened.

**The other order.** A second tester moved first to a later group that screens, and then to the direct successor. A move now also goes by the later groups that its directories list (`TestAMoveAlsoGoesByTheLaterGroupsThatScreen`). A late move to a salvage's successor that doesn't screen is then refused, and must name the later group, though the error says to found another.

**Still open.** A third tester got past that in two ways: with a directory that doesn't list the later group, and after a succession, where an original goes by a further treasury's own policy. The cause is that each move judges every deposit anew, from what its operator happens to know. A full fix would have the move's transaction mark an uncleared coin, as a return's does, so that the ledger remembers. Taking every spend of one coin for that was weighed, and would hide an ordinary lone deposit from its own list. `TestNoMoveListsADepositThatAnEarlierMoveCalledUncleared` is expected to fail.

**Test.** `TestAMoveToALaterGroupListsNoDepositThatAnEarlierMoveMayHaveFrozen`.
