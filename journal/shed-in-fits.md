# The Go client sheds calls when a quorum returns in fits

**Found by** an independent tester of the whole record. At 2,000 a second, a split of 12 s was followed by three of 0.8 s. In two runs of three, 3,445 and 8,195 calls got `overloaded` with 29 s or more to spare. With no deadline, the longest wait was 14.9 s.

**Cause.** The client leaves silences of over a second out of the group's rate, as outages. Shorter ones count. At that rate the first outage's backlog would take over half of a new call's time.

**Tried.** A rate that was measured for 250 ms shouldn't decide about the next 40 s. So a call was shed only once the rate had been measured for a twentieth of its time (`experiments/open/believe-the-rate-later.patch`). Three runs then shed 0, 20 and 1,574. A longer wait would only move the edge, and would let a real overload queue more than it can finish. We left it out.

**Tried again.** Only calls that joined while the rate was measured counted as ahead, so the outage's backlog didn't (`experiments/open/discount-the-backlog.patch`). That passes the test below. But the backlog is real, and a group that is slow after an outage has to work through it. On the tests' group of 2,000 a second, with deadlines of 10 s, so many calls failed late in two runs each:

| offered a second | outage | as it is | with the patch |
|---|---|---|---|
| 1,800 | 12 s | 4,206 and 4,414 | 3,650 and 3,664 |
| 2,000 | 8 s | 0 | 0 |
| 2,500 | 8 s | 575 and 1,100 | 2,201 and 3,310 |
| 4,000 | 4 s | 0 | 278 and 1,136 |

That breaks the promise of a refusal at once, so we left it out too. It was not run on real signers.

**Python** has no such fault. It goes by how long its oldest call has really waited since the outage, and foresees nothing. Fed the test's fits, its rule let a call with 40 s in after 25 s of them, and first refused one between that and 34 s.

**Why the client alone can't mend it.** While the fits last, the client sees just what it sees of a group that takes two batches a second. There, shedding is right. The error is not final.

## The signer says so

Both tries failed because the client lacks the fact. The signer has it: in a slow group its rounds go on, and in an outage they stand still. So the answer to a submission now has the header `Quorate-Outage` for a second after one, and the gauge leaves that spell out.

- An outage is a wait for a round, with a submission open, of at least 200 ms and six times the usual wait. A fixed bound would call every round on a slow disk an outage, and turn shedding off there.
- The header gives both ends of the spell. With only a length, every batch that was out meanwhile would take it off again.
- Only the part since the client's last answer counts. So one signer that was cut off while the others answered changes nothing.
- A lying signer can make the group look quicker than it is. Calls then fail at their deadline, and not at once.

**Tests.** `TestAQuorumThatReturnsInFitsTurnsNoCallAway` now gives the gauge the signers' word. It also checks that the same gaps without that word still shed. Other tests cover the detector, real signers in a split, and the header.

**The first version passed all of those, and didn't work.** We then ran seven real signers in one process, on a busy machine: 42,000 calls at 2,000 a second with deadlines of 30 s, a split of 12 s, and six of 0.8 s that were 120 ms apart.

| | calls turned away, in three runs |
|---|---|
| The client ignores the header | 23,875, 7,831 and 7,878 |
| An outage ends at the signer's next round | 8,863, 10,243 and 5,638 |
| It ends at that, or at an answer if that is sooner | 0, 0 and 0 |

After a short split, the peers' blocks often decide a waiting batch before the signer makes its next one. That first answer had no header, and the gauge had counted the gap before the second came.
