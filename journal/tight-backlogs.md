# A backlog that claimed everything was paid one at a time

**Found by** the simulation for the funds, and by an independent tester of the plan for the volume. On real processes, 120 requests that filled the limit took 18 to 25 s, and 160 that claimed all of one coin 14 to 22 s.

**Cause.** Only what no request claims may pay for a fan-out. With none, each payment waits for the change of the one before.

| short of | fix, in version 4 | the tester's case now |
|---|---|---|
| volume | A fan-out that doesn't fit is halved until it does. It used to be all or nothing. | 1.3 s |
| funds | Admission leaves the cost of one fan-out unclaimed, while coins are too few. Unlike a larger reserve, which was tried before, the fan-out may spend it. | 4.0 s |

Pieces cut to each request's size would need no more than the reserves. But they must be bound to their requests, which amounts to spending planned outputs, and that is not built.

**Tests.** `TestABacklogThatClaimsAllTheVolumeIsPaidAsQuickly` and `TestABacklogThatClaimsAllTheFundsIsPaidAsQuickly`. The second now searches for the largest last request that is admitted, where it worked that out from the reserve. Subtracting a constant, as I did at first, made it pass without the fix.

**Cost.** A backlog on few coins may claim up to about 31,000 satoshis less, at 2 a vbyte. A request that version 3 would just have admitted then waits. At first it was [refused](cushion-burnt-ids.md).

The fix for the funds has since [been replaced](cushion-refused-batch.md) by one without that cost.
