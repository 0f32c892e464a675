# A filtered list hung in a 6-of-7 group

**Found by** an independent tester of the clients. At 1,000 withdrawals a second, about a third of lists by status got no answer in 10 s.

**Cause.** Honest pages of a moving status may never agree on a whole page, so a short one is accepted once twice the weak quorum less one have answered. In 6-of-7 that is nine signers. The spare streams of `Events` assumed as many.

**Fix.** A quorum is enough, since no more need be up. A short page is still vouched for in all that it says. In such groups liars can now make pages short, which costs only further calls.

**Test.** `TestAMovingListEndsInEveryGroupOnceAQuorumHasAnswered`.
