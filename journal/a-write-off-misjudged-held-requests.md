# A write-off misjudged held requests

**Found by** a tester, in two ways. An approved request waited only for the volume window, and a closing wrote off its coins, so it was never paid. And a closing that had kept coins for a request never went on in a quiet group, once a new policy had held that request.

**Cause.** `unclaimed` counted only the served lines. Another pass began only after an event, and a hold makes none.

**Fix.** Under plan 8 a write-off also leaves the coins of the held requests that need neither more funds nor a change of the rules. Each epoch asks its woken treasuries the question that a pass asks, and a yes brings one more pass. The closing can now wait for a volume window, unless the request is cancelled.

**Tests.** `TestAWriteOffLeavesTheCoinsOfARequestThatIsHeldForVolume` and `TestAWriteOffGoesOnOnceTheRequestThatItWaitedForIsHeld`, each under both plans.
