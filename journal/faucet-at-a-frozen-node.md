# `faucet` waited for ever at a frozen node

**Found by** an independent tester of the operator's tools. The manual promises exit 3.

**Cause.** The call had no deadline, since a deposit takes the node's delay, which may be any length.

**Fix.** Meanwhile the command asks the node for the address's totals, and gives up when that goes unanswered for a minute.

**Test.** `TestADepositWaitsOnlyWhileTheNodeAnswers`. The tester's case passes on real processes.

**Cost.** One more call every 6 s.
