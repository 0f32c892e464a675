# The Go client sheds calls when a quorum returns in fits

**Found by** an independent tester of the whole record. At 2,000 a second, a split of 12 s was followed by three of 0.8 s. In two runs of three, 3,445 and 8,195 calls got `overloaded` with 29 s or more to spare. With no deadline, the longest wait was 14.9 s.

**Cause.** The client leaves silences of over a second out of the group's rate, as outages. Shorter ones count. At that rate the first outage's backlog would take over half of a new call's time.

**Tried.** A rate that was measured for 250 ms shouldn't decide about the next 40 s. So a call was shed only once the rate had been measured for a twentieth of its time (`experiments/open/believe-the-rate-later.patch`). Three runs then shed 0, 20 and 1,574. A longer wait would only move the edge, and would let a real overload queue more than it can finish. We left it out.

**Why it stays.** While the fits last, the client sees just what it sees of a group that takes two batches a second. There, shedding is right. The error is not final.

**Tests.** `TestAQuorumThatReturnsInFitsTurnsNoCallAway` is expected to fail. `TestABacklogThatDrainsQuicklyTurnsNoCallAway` is its control.
