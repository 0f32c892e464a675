# A coin that a move left behind kept the successor paused

**Open. Found by** an independent tester, on btcd. A group had begun with `screen_deposits`, and dropped it in every treasury. Its predecessor's late move arrived as it died. The successor's charter didn't screen. The move funded it, warned only the first operator, and left that coin behind. With one id unpaid, the resume demanded a move, and the move was refused.

**Cause.** [Such a coin now counts as uncleared](folders-that-differ-on-a-deposit.md), where it used to arrive spendable. But a move demands a successor that screens only if some treasury still does.

**Not mended.** The move could refuse whenever a coin would stay behind. But that would also block every later move to a successor that already has funds, and can't be founded again. The manual now says to give the successor the setting if any treasury ever screened.

**Test.** `TestNoMoveFundsASuccessorThatALateMoveWouldKeepFromResuming` is expected to fail. It shows that such a move can be signed, and doesn't run the resume.
