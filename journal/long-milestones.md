# Long milestones were dropped, or stopped a proxy

**Found by** an independent tester of [milestones](milestones.md).

| how it showed | cause | fix |
|---|---|---|
| Behind nginx, a sound 6-of-7 group gave only 502. | nginx allows 4 KB for all of an answer's headers, and the milestone had 4,020 bytes. | An answer has one only up to 3,300 bytes. |
| Rolled-back images of 11-of-15 paid a refused id. | A client left out any over 7 KB. | A call spreads it over four headers. If a proxy refuses those, the retry goes without. |

The preimages are most of the size, but none can go: any one may be the honest signer's, and only that shows the charter.

**What remains.** In groups larger than 5-of-7, or with a higher threshold, a client mostly knows only the milestones of its own receipts. Signers show each other any.

The tester also found that an emptied disk forgets that its halt was lifted, and halts again on the same client's milestone. The manual now says to restart the clients.

**Tests.** `TestALongMilestonePassesCommonProxies` and `TestACallGoesWithoutTheMilestoneThatAProxyHasRefused`.
