# Later requests starved a held one of volume

**Found by** an independent tester of the plan. A request for 90% of the limit had its key listed again, and was still held five windows later, while smaller ones were paid.

**Cause.** It had no claim on the volume, so new requests took each bit as it came free.

**Fix.** Under version 4, the largest held request that needs only the window to pass has that claim. One that lacks funds, or could never fit the limit, has none, since it would shut out the rest for ever. The tester's request is now released after 3.5 s of a 4 s window.

**Test.** `TestLaterRequestsCannotStarveAHeldOneOfVolume`.

**Cost.** For up to a window, new requests may be refused for volume that the held one has yet to use.
