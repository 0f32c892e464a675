# Exempt payments starved a held request

**Found by** an independent tester of plan 6. Under a limit of 1,000,000, an approved request for 930,000 waited for ten windows beside steady payments to cold storage, and every other new id was refused meanwhile. Release 0.5.0 paid it in one.

**Cause.** Plan 6 had let exempt payments pass a request that is held for volume. Their fees still count as volume.

**Fix.** Those that pass share what the held request leaves of a whole limit. Past that they are judged as under plan 5, until it is released. Leaving their fees out of the held request's test would let more than the limit leave in a window.

**Cost.** Behind a request for nearly the whole limit, an exempt payment can again be refused for volume.

**Test.** `TestExemptPaymentsLeaveAHeldRequestItsVolume`.
