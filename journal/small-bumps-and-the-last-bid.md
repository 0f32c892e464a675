# Small bumps made the group's own child 120 times dearer

**Found by** a tester, on btcd.

**How it showed.** After 23 small bumps of one payment, the group's own child cost 2,959,984 satoshis. After one bump to the same rate it cost 24,456.

**Cause.** The child that fills a cluster bids the market's rate once for each member. That was meant for a chain of payments, but the requester's children counted as members, and the bid was paid on their bytes too.

**Fix.** Under plan 8 the bid counts no children, and is paid on no more bytes than the payment and three children have. Once a cluster has three children, a bump must leave the group its three places.

Allowing a payment only a few bumps would also do, but would stop a back end that follows the market in steps. Counting only payments is not enough alone: in a chain of ten, a dozen bumps would still multiply the bytes.

**Test.** `TestSmallBumpsDoNotMakeTheGroupsOwnChildrenDear`. `TestBumpsLeaveRoomForTheGroupsOwnChild` now demands three places, and not one.
