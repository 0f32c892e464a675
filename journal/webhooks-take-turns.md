# Webhooks take turns

**Problem.** A gateway of all treasuries posted one stream in the group's order. A back end that takes 500 webhooks a second needs 40 s for one second of a flood, and every other treasury's confirmation waited behind those.

| option | verdict |
|---|---|
| Several posts at once | It raises the rate, but a flood still comes first. Back ends also rely on one post at a time. |
| A stream for each treasury | Three connections for each of 10,000. |
| Move a treasury to a second stream once it has used too much time | On paper. It needs a timer, and a treasury with one small burst would then wait behind the flood. |
| Read ahead into a queue for each treasury | Fair, until a flood fills the memory. |
| **The same, and pass over a treasury whose queue is full** | Chosen. A second stream refills that queue from its own cursor. |

The stored cursor needed no new format. It already had a cursor for each treasury that is behind.

A turn takes 32 events from each queue, in the group's order. So nothing is reordered unless some treasury has more than that waiting.

## A wrong first design

At first any treasury could be passed over once memory was full. In a replay of a long history, all 10,000 would have been, and each refill reads all the group's events again. Now at most eight are, and past that the first stream waits. The back end is then too slow for everyone, and no order helps.

**Result.** Behind 24,000 events of one treasury, another's event was the 24,001st to be posted. It is now in the first two batches (`TestAFloodHoldsUpNoOtherTreasurysWebhook`). A seeded test interleaves the streams, rejections and restarts, and checks that no cursor passes an event that the back end lacks.

Reading ahead cost no rate. `BenchmarkGateway`, with one treasury on a busy machine and the two builds in turn, delivered these thousands of events a second:

| | before | after |
|---|---|---|
| one a post | 4.9, 4.4, 4.5 | 5.0, 5.5, 5.4 |
| batches of 1,000 | 71, 48, 44 | 74, 94, 84 |
