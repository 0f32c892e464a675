# The simulation charged one closing's write-off to the next

**Found by** seed 500,084,100,103.

**How it showed.** The check said that a closing had given up 195,820,440 satoshis, more than its vote named.

**Cause.** The check was wrong. That sum was the previous closing's, and within its vote. Operators had begun the next vote while the previous closing was under way, and the check took the total that was written off by then for its start.

**Fix.** It starts from no less than the total after the previous closing, and counts only coins of the wallets that this one closes.

**Test.** That seed, which is among the fixed ones.
