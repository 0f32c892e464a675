# Held sharers were released on trial

**Found by** a tester, on btcd, before plan 8 was released. After a pause, `cancel --held` found none of three requests that the floor held, and they were paid later. A higher `max_fee_percent` in that pause asked for no `--release-held`. And a policy that only switched sharing on had thirty held requests paid, with no `--release-held`.

**Cause.** [The fix for sharers](sharers-below-the-floor.md) let each review release any request that might pool its bound, and relied on the plan to hold it again. A pause stops the plan, so they stayed released.

**Fix.** That part is undone. A review releases a request only on its own bound, as under plan 7. Requests that aren't held yet still pool their bounds.

| considered | why not |
|---|---|
| Release on trial only while the plan can serve | The plan also stops for coins, for holders and at its budget. And a pause or a cancel can take effect between an epoch's review and its plan. |

**What remains.** Held requests wait until each one's own bound covers the floor. A full fix must judge their joined bill before it releases any. `TestHeldSharersPoolTheirBoundsOnceTheFloorFalls` is the expected failure, and was a case of `TestSharersThatTheFloorHeldAreReleasedTogether`.

**Tests.** `TestSharersThatTheFloorHeldCanBeCancelledInAPause`, `TestAHigherBoundInAPauseMustStateTheSharersThatItReleases` and `TestSwitchingSharingOnReleasesNoHeldRequest`.
