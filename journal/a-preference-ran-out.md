# A test's preference for the liars ran out

**Found by** a run under the race detector: `TestAnotherRequestersReceiptProvesNothing` said that no liar was asked.

**Cause.** The test steers its call to two liars, but that lasted only 100 ms. On busy cores the call left later. A pause of 150 ms there made it fail.

**Fix.** The two tests that demand a call to a liar now steer it for as long as they run. With the same pause they pass. No assertion changed.
