# A bump that made a child was told that it made none

**Found by** a tester, with six workers that each sent 50 bumps to one gateway.

**How it showed.** Up to 132 of 300 bumps got "no child was made: the treasury has too many bumps at once", and each had a child in the mempool.

**Cause.** A client sends a bump to three signers. Each copy counted towards the 64 of an epoch, and was turned away before anything looked at whether its rate was paid. A pause or a lower `max_fee_rate` between two copies did the same.

**Fix.** Under plan 8, a bump whose rate is paid succeeds before any other check. Copies count once, and a full epoch answers `undecided`, which gets a second look and claims nothing. The error for a mined payment no longer says that no child was made.

**Test.** `TestNoCopyOfABumpThatMadeAChildIsToldThatItMadeNone`.
