# The gateway called a rejected request merely cancelled

**Found by** a tester, as a lead. A test of the gateway then showed it.

**How it showed.** A back end submitted a request that an approver had rejected. The answer said that it "was cancelled before it had a transaction", and had no `rejections`, though the manual says that a rejected one has them.

**Cause.** The answer to a submission rests on a receipt, which proves only the code `cancelled`. The gateway looked up the rest only for `itemize=true`. `quorate withdraw` already did so for that code.

**Fix.** The gateway always looks up the cancelled results of a submission.

**Cost.** One more look-up, for a call that has such a result. If that fails, the result is marked `undated`. The clients' `Withdraw` and `Send` still leave rejections to a look-up.

**Test.** `TestARejectionReachesTheBackEndAsACancelWithItsTrueReason`.
