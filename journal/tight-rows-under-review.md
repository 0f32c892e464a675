# A small file was turned away for a row under review

**Found by** an independent tester, on real processes. A funded file of five rows, two of them under review, was not sent. Release 0.5.0 paid it.

**Cause.** [A tight row](estimates-that-turned-rows-down.md) stopped its file whenever it was judged after the others, and a reviewed row always is.

**Fix.** Such a row no longer stops its file. One that passes its review is never turned down.

**Cost.** If the worst case comes true, the row is held until a refill.

**Test.** `TestATightRowUnderReviewIsSent`.

**Still open.** Other tight rows stop a long file, or one that must wait for coins (`TestALongListThatIsPaidWithRoomToSpareHasNoTightRow`). No answer holds at every pace, but the sender chooses its pace, so this is a known issue and no limit.
