# The audit didn't follow further treasuries' sweeps

**Found by** an independent review of the documented limits.

**Cause.** It knew a payee only by a group's own address, which is treasury 0's home.

**Fix.** It derives the homes of its own treasuries, and of those with the same numbers in a listed successor. It looks for a sweep to one in that group's feed, and lets the feed settle before it calls anything lost.

**Cost.** It needs the successor in its directory. Nothing tells an auditor which group has any other address, so a payment there is checked as one to any payee.

**Tests.** `TestAFurtherTreasurysSweepMustHaveArrived`.
