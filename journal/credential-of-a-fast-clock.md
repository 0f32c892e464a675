# The Go client kept a fast clock's credential after the clock was mended

**Found by** an independent tester of the clients, from reading. It was not run on real processes, since that takes setting the machine's clock.

**How it shows.** A client whose clock is over 12 hours fast makes credentials that signers refuse, as they should. Once the clock was mended, it kept the last one, and its reads failed with `bad_credential` until real time had caught up.

**Cause.** It renewed only after a moment in the future.

**Fix.** It renews when the clock is six hours from the credential's making, in either direction.

**Test.** `TestACredentialIsRenewedAfterAFastClockIsMended` fails without it. The fix costs nothing.
