# A stand-in's missing figures made a test of hedging fail

**Found by** CI. `TestNearSignersThatFreezeAreLeftSoonerThanTheGroupAnswers` took 840 ms on its false clock, against a limit of 800, in 12 of 480 runs.

**Cause.** Bisection led to 65d65b8b, since which a status waits for [a request's times](times-on-slow-links.md) until the epochs stand still. The test's stand-in group makes records that no plan knows, and did not mark them complete. So each status cost it two reads in vain, where it had cost one, and the client then hedged once more. How that leads to the rare slower case was not traced.

**Fix.** The stand-in marks its records complete. The test's limits are as they were, and it passed 1,200 runs.
