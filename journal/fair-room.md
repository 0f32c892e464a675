# Sharing the API's room

In 0.1.0 each kind of call had one pool for each group. With the group jammed and one requester's flood in the pool, 0 of another's 1,024 submissions, 512 reads or 32 streams got in. A caller that hung up gave its room back while its call stayed with the group. Replayed approvals got all three votes to pause a 429.

## Requesters

| option | why not |
|---|---|
| A fixed share for each name in the policy | With 100 names, a lone busy one gets a hundredth. |
| A queue for each, served in turn | Waiting calls hold bodies and connections, which is what the room bounds. |
| **Nobody holds more than is left free** | Chosen. It needs one counter for each holder. |

The pools doubled, so that a lone requester has what it had. Long-lived streams don't settle at equal shares: holders that come one after another get a half, a quarter, an eighth. So everyone's first four calls are always taken.

Room is taken only after the signature is checked, or a forger could fill a victim's share with its public key.

## Approvals

Anyone may deliver an approval, so there is no caller to charge. A share for each member fails when the replays are that member's own old votes. Remembering what was ordered fails the other way, since the same approval may rightly come again.

Each member has a queue of four for each action, with one at the group at a time. Copies share a place, and a higher version of the rules displaces a lower. Serving the highest version first was rejected: one vote for a future version, replayed, would starve the real one.

What is left: a member that has itself signed four pauses for the present or future versions can have its own next one crowded out by their replays. Those for the present version count as its vote anyway.
