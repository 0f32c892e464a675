# A stopped signer's last reading held back an alarm

**Found by** an independent tester, on real processes. With one clock an hour slow and two signers stopped, a delay of 4 s lasted until other traffic came. Release 0.5.0 has it too.

**Cause.** The fifth clock was a stopped signer's last reading. That lapses after 64 epochs, and an idle group makes none.

**Fix.** If an alarm has not rung a second after a signer's clock reached it, that signer asks for up to 128 epochs. Nothing replicated changes.

**Cost.** A signer whose clock is over a second fast can cause those epochs at each alarm.

**Test.** `TestAStoppedSignersLastReadingHoldsUpNoReview`.
