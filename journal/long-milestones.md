# Long milestones were dropped, or stopped a proxy

**Found by** an independent tester of [milestones](milestones.md).

| how it showed | cause | fix |
|---|---|---|
| Behind nginx, a sound 6-of-7 group gave only 502. | nginx allows 4 KB for all of an answer's headers, and the milestone had 4,020 bytes. | An answer has one only up to 3,300 bytes. |
| Rolled-back images of 11-of-15 paid a refused id. | A client left out any over 7 KB. | A call spreads it over four headers. If a proxy refuses those, the retry goes without. |

The preimages are most of the size, but none can go: any one may be the honest signer's, and only that shows the charter.

That left clients of larger groups with only the milestones of their own receipts, [until they could ask](milestones-between-commands.md). The tester also found that [an emptied disk halted again](emptied-disk-halted-again.md).

**Tests.** `TestALongMilestonePassesCommonProxies` and `TestACallGoesWithoutTheMilestoneThatAProxyHasRefused`.
