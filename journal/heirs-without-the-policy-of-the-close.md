# A move gave the policy of the close to heirs that lack it

**Found by** a tester of [the earlier fix](screening-dropped-after-the-close.md), before any release had it.

**How it showed.** A group of several treasuries voted screening off after its close. If its successor was founded on the last policy, `succession move` refused a later deposit for good. If the group was salvaged instead, the list to credit lacked a deposit that arrived spendable, so nobody credited it.

**Cause.** `Remains.Screens` took every heir to have the policy of the close. Treasury 0 has its charter's, and a salvage hands over the last one.

**Fix.** The policy of the close counts only for a further treasury, in a move to the group's own successor, and not after a salvage. To revert would have brought the first bug back.

**What stays.** If a further treasury began to screen only after the close, a later deposit is listed as uncleared, though its heir freezes nothing until it repeats that vote. The move can't read the heir's policy, and to list a frozen coin as one to credit would be worse. That can still happen in a move to a later group than the successor, if a further treasury dropped screening after the close, its heirs kept it, and that group's charter doesn't screen.

**Test.** `TestAMoveGoesByThePolicyOfTheCloseOnlyWhereTheHeirHasIt`.
