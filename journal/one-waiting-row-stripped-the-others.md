# One waiting row stripped the others of their figures

**Found by** the outside check. If one row of a gateway's call waited out `timeout_ms`, a rejected row beside it said only that it was cancelled, and a paid one had no fee.

**Cause.** The look-up of those came last, and ran on the call's spent deadline.

**Fix.** It then gets one second of its own. Such a call can end that much later.

**Test.** `TestARowThatWaitsOutTheCallLeavesTheOthersTheirFigures`.
