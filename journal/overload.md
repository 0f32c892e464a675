# Overload

**Problem.** Every queue was bounded by count: a million calls in the client, 49,152 on their way, 16,000 at each signer, and 20,000 unsubmitted. A group that pays 6,000 a second needs over 10 s for the middle ones alone. So with a 5 s deadline it went on paying, but only callers who had gone. Callers that hung up and resent kept it busy for minutes.

`docs/performance.md` has the commands and the final figures. Those here are single runs of `scripts/cases/overload`, with seven signers on two cores of a machine that was busy with other work (load average 30 to 60). Its capacity moved between 5,200 and 9,200 a second from one minute to the next, so compare what was confirmed in time with what was paid in the same run.

## Deadlines

Five times the capacity, for 12 or 15 s.

| | paid a second | of those, in time | turned away | p99 5 s afterwards, ms |
|---|---|---|---|---|
| before | 5,594 | 20% | none | 3,942 |
| only the signers' queues bounded by time | 6,391 | 46% | none | 1,562 |
| only the client sheds | 7,601 | 31% | 169,000; 115,000 more expired | 1,037 |
| both bounded, and the client sends its newest first (`experiments/variants/newest-first.patch`) | 9,239 | 99.6% | none; 219,000 expired | 1,318 |
| **both bounded, and the client sheds** | 6,752 | 99.5% | 317,000; none expired | 114 |

The short runs flatter the first three rows, since the queues take some seconds to fill.

Newest first needs no estimate, and is as good while the overload lasts. But its callers wait out their whole deadline to hear no, and what is left in the queue is paid late once the load falls.

### At the signer

Each limit is what the stage has lately passed, in a fading count: a second's worth unsubmitted, and half a second's in a lane. That is Little's law, and needs no knowledge of whether signing, the ledger or the distance is the limit. On a quick group the old limit by count is the lower, so nothing changes there. [Short queues](fair-shares.md#two-designs) lost before because their length was a constant.

A limit that follows the rate can also hold it down. A request is inside for about five rounds, and room is dealt out over eight, so a limit of L allows L in nine rounds. Twenty rounds' worth therefore leaves room to double.

Ruled out by reasoning:

| option | why not |
|---|---|
| Close the intake while the oldest request is too old, as CoDel does | A burst fills the whole limit in 80 ms, before anything is old. The intake then stays shut until all of it has drained, and the cycle repeats. |
| Use the signing backlog that blocks already claim | It is zero when the ledger is the limit. |
| Have callers state their deadline in a header | Those who most need it use curl, and won't. |

The time to retry is 20 ms, half the wait of the lane's front, and 5 ms for each call turned away in the last second. The last makes it grow as the square root of the crowd.

### In the client

The window of 49,152 was a second queue, in which refused batches polled for a signer in no order. Now a lane makes no batch while an earlier one has no signer, so there is one queue, and its wait can be worked out.

Three things failed on the way:

- **A quarter of the deadline to spare was too little.** The estimate moved by a third within a second. Waits sat at the edge, and in one run 23,000 calls were refused only when their turn came. With half, 372 were.
- **Shedding ended itself.** It kept the queue short, so the client took the overload to be over, and let in 18,000 calls before it had measured again. A refusal now counts as a sign of overload.
- **Refused batches starved.** They polled at random, and one could lose for seconds. A test on the simulated clock showed it once in 15 runs. The oldest now has the first try.

What is left: until the lane has been backed up for 300 ms the client knows no rate, and takes everything. Some of those calls are refused seconds later. A pessimistic first guess would mend that, and would turn away a burst that a quick group could have paid.

### Slow refusals

Up to 4% of refusals took over 100 ms, and I put all of that down to the blind start. A trace of the estimate on a very slow group showed two more causes.

- **A stall made the client forget the rate.** After a second without an answer it took every call. But a call that the last rate makes late can only be later for a stall, so the rate now stays.
- **It never refused while the lane held under 500 calls**, so that the group would not run dry. A slow group has seconds of work in the batches that are out, with the lane empty. So calls were taken that were foreseen to be late, and were refused at their turn. A second's work outstanding now counts as enough.

Five times the capacity, with three groups' signers on the same two busy cores, so 1,200 to 2,200 a second each. Runs of 8 s side by side, from three sittings.

| | slow refusals | timed out | in time, % of paid |
|---|---|---|---|
| Before, nine runs | 1,869 to 11,603 | 406 to 2,294 | 80 to 98 |
| The rate stays | 6,984, 2,363, 144 | 4,374, 3,755, 927 | 74, 74, 89 |
| and the rate refuses no call at its turn | 0, 276, 0 | 4,433, 5,233, 2,742 | 77, 65, 81 |
| **The rate stays, and batches that are out count** | 722, 0, 2,085 | 122, 387, 0 | 100, 97, 100 |
| and a call at its turn must be late at twice the rate, six runs (commit 3623135) | 0 to 7,152 | 0 to 1,088 | 78 to 99 |

Not refusing at the turn looks best in the first column, and is the worst choice. The same callers time out instead, and the group pays for them after they have gone. Keeping the rate shows its gain only in the test of a stall, on the simulated clock: 1,477 calls ended badly, against 5,557.

**That test was loosened, and should not have been.** `TestRefusalsStayQuickThroughAStallInAnOverload` allowed calls that end badly up to 2% of those refused at once. Commit 1bea5ee raised that to 5%, to let in the refusal at a call's turn. The client has 2.6% (1,385 beside 52,335), so it fails the first bound. [It was mended later](late-refusals.md), and the bound put back.

With one group on two cores, for 12 s, the client before had 226, 4,295 and 1,394 slow refusals at twice the capacity, and 0, 25,490 and 0 at five times. Beside it, this one had none.

**The blind start remains.** At eight times the capacity, up to a sixth of the refusals were slow before these changes and up to a tenth on commit 3623135, mostly of calls from the first second. Starting the gauge as soon as 1,000 calls are unanswered did not mend that, and nor did doubting a young gauge fourfold. I think that a burst's first answers come too late for any gauge.

### What it costs a patient caller

Nothing that shows. A file of 300,000 rows, with a core for each signer, ran at 27,325, 25,947 and 28,913 a second just before these changes (commit 92b490d), and at 26,593, 26,788 and 28,176 just after (d7fa892), in turn. Beside `scripts/cases/neighbour --rate 90000`, the quiet p99 was 218, 307 and 298 ms at commit fe501f7, against 0.2.0's 301, 416 and 253, on the busy machine.

## The storm

10,000 callers, each with its own TLS connection, for at most 40 s.

| | paid | heard | after |
|---|---|---|---|
| before | 1,445 | 0 | 40 s |
| resends take no place | 1,916 | 2 | 40 s |
| handshakes in turns | 10,000 | 10,000 | 34.9 s |
| **both** | 10,000 | 10,000 | 17.1 and 22.3 s |
| both, with the oldest handshake first (`experiments/variants/handshakes-in-order.patch`) | 10,000 | 10,000 | 19.3 s |

I expected the resends' rounds to be the cause. But callers that hang up every 2 s ask for 5,000 handshakes a second, and the rounds wait behind those in Go's run queue. A signer now lets eight go on, skips those whose client has gone, and gives way as the signing worker does.

I also expected that only newest first could work. It made no difference that showed: on one core, the oldest first ended after 54 s, and the newest first had 9,662 after 61. So the gain is from the turns, and from skipping the dead. Newest first stays, for a reason that is not measured: past 2,048 strangers the listener drops the oldest, which in order of arrival are those about to be served.

A copy can't take its original's answer. That may say `received` after another signer has said `confirmed`, before the copy's call began. So it waits, and then asks as a read. A refusal is given without a round only once a quorum has derived it. Conflicts still go through the order, which counts them.

## Streams

With 40 groups overloaded, a log of why each stream ended showed two causes about equally: 250 ms of silence, and 250 ms behind another signer. Those groups took 1 to 4 s to answer anything, so the next stream was no better. Both limits now stretch to the client's patience. In 40 s that took the streams from 489 to 43, of which 40 are the first. With the ping below, later runs of 30 s opened 117 to 135. I suspect that a signer starved of CPU sometimes misses its ping, and did not trace it.

That made a frozen stream cost more wherever answers are slow, as across regions. So the client now pings a signer that has open calls and is silent. The ping takes no round, and is judged by the signer's own distance. With `scripts/cases/run.py far-frozen --rate 1000`, unpinned, in two runs each:

| | p99, ms | longest wait, ms |
|---|---|---|
| without the ping | 768, 582 | 1,353, 1,107 |
| **with it** | 531, 659 | 604, 788 |

There the client is near all seven. It has not been run across real regions.

## Send

Each context that ended took the book's lock on a goroutine of its own, and `Send` queued behind them. They now hand themselves to one goroutine, which takes the lock for 256 calls at a time.
