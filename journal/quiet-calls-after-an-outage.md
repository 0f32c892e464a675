# A quiet treasury's calls joined an outage's backlog

**The problem.** Across regions, five signers return to 200,000 waiting requests. A treasury with no backlog waited under 2 s in some runs, and up to 10 s in others.

```sh
quorate bench --backlog 200000 --treasuries 10000 --skew 10000 --coin-skew 1e6 --total-coins 3000000 \
  --addresses 1000000 --duration 18s --signer-cores 1 --backup --layout four-sites --answers=false
```

## The way of the first call

A build logged every step of the quiet treasuries' calls, and each queue four times a second. These are the times from the return, before any change.

| step | s |
|---|---|
| The call waits in the client. Every signer counts as down, and the outage's calls fill their room for new work. | 0 to 0.86 |
| It is ordered and acknowledged. | to 1.48 |
| Its confirmation waits behind the outage's 35,000 deposits. | to 1.85 |

No traced run had a long wait. But a call was stale after one second in the client, so this one escaped by 0.14 s. The ways into the backlog were then found by reading, and each has a test that stages it.

| way | mend |
|---|---|
| A call that waited a second was stale. | It is stale after three. |
| In a long queue of single calls, a treasury with two was among the busiest. A quiet one has two a second after the return. | None gives way until its calls together have waited three seconds. The Python client had this way too, and now spares treasuries with up to four young calls. |
| The outage's calls ran out of time in a signer's queue, and ended as `overloaded`. Each such answer halved the room for new work, which then waited until it was stale. | An error says nothing of a signer that has been without a quorum since the call began. |
| No batch left until a probe had been ordered. | In an outage, new work itself is offered to each signer a few times a second. |

The signer's queues and the plan's were no way in. A quiet treasury counts as behind there only if the client puts its call in a large batch, or its batch waits a second for a block.

**Two wrong turns.** Offering batches at first gained nothing, since the outage's room was still shut. Then it gained little, since the hedges of old batches took every offer. Only the first batch in the line may now make one. It leaves 0.1 to 0.4 s after the return.

## Result

The machine was shared, and often overloaded. The figures are the longest wait of a treasury with no backlog, in seconds.

| build | runs |
|---|---|
| release 0.7.0, and the start of this work | 1.6, 1.8, 2.7; 2.0, 1.8 |
| with the mends, at various stages | 1.7, 1.6, 1.6, 1.7, 1.8, 1.6, 1.7, 1.6, 2.3 |
| with a first limit twice as high, which was dropped | 2.8, 2.3 |

No quiet call joined the backlog in a traced run. But the 10 s did not recur with the release either, so the runs don't prove that it is gone.

**The aim of 2 s in every run is missed.** In the run of 2.3 s the whole group paid almost nothing for a second longer than usual, and that run was not traced. In traced runs the first acknowledgement came 0.7 to 1.1 s after the return, with idle cores, whenever the batch had arrived. The first epochs came 300 ms apart. Then the outage's deposits take about a second, since entries are confirmed in order. Those two stand in the way of 1 s, and no queue of requests does.

**Tests.** `TestAQuietTreasurysCallsStayNewWorkWhileTheGroupReturns`, `TestNewWorkIsOfferedToASignerWithNoQuorumAndTheOutagesCallsTakeNoRoom`, and Python's `test_a_quiet_treasury_stays_ahead_while_the_group_returns`.
