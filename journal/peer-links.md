# Links between signers

## The problem
On a small machine a message costs much the same whatever its size, and a host may serve 200 groups. After a partition, payments must resume at once. TCP doubles its retransmission wait, so a connection that sat through a long partition sleeps for seconds after the heal. A timeout short enough to cut that would also cut links that are merely slow.

## Choices
The rejected options were weighed on paper only.

| Question | Chosen | Rejected |
|---|---|---|
| Connections | One for each pair of keys and hosts, and lane, used both ways | One for each group: a write for each group and peer in each round. One each way: twice the connections, and no acknowledgements riding on data. |
| Multiplexing | 16 KiB turns from a queue for each group, gathered into one write | HTTP/2 or QUIC: more goroutine hops for each message, and their own backoff |
| Silence | After 0.8 s, dial a replacement beside the link. Close it only after 5 s. | Close at the first timeout: a delay that jumps by 1 s would drop sound links. |
| Dialling | A fresh attempt every 0.2 s. Most get 1 s, and one every 2 s gets 10 s. | One at a time: it sits in the same backoff. All patient: 50 handshakes from each peer land on a host that wakes. |
| Who dials | Both sides; the lower key closes a duplicate | Only the lower key: a host that moved could not announce itself. |

The side that dials learns which run of which host answered before it commits to the link. So a replacement that is no longer needed, or a dial for a newly added group, never disturbs a link in use.

Time is counted in ticks and not read from the clock, so a signer that was paused doesn't take all its peers for dead.

## Measured
Over loopback, on a shared 32-core AMD EPYC machine.

| Measure | Result |
|---|---|
| 2 KiB there and back, both sides on one core (`BenchmarkRoundTrip`) | 36 µs and 4 allocations |
| From a heal until a message has gone each way, after 20 partitions of 1 to 7 s (`BenchmarkHeal`) | 118 ms on average, 198 ms at worst |

In that benchmark a proxy swallows every connection that met the partition, so only redialling can heal it. It doesn't drop real packets. A new link takes four round trips, so add that across regions.

## Limits
- A link that many groups are using rests between writes (`many-groups.md`), which also delays a busy group that shares it.
- Groups take turns at the sender only. A handler that blocked would delay every group on its link. The signer's doesn't: it checks a message's signatures and queues it, and drops it once 24 MiB of that peer's wait. `TestAStuckSignerHoldsUpNoLink` pins that.
- Groups share a link only if both operators use the same identity keys in them.
- If two live hosts serve the same member of one group, messages go to the one that connected last, and are taken from both.
