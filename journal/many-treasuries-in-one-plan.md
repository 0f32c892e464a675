# Many treasuries in one plan

**Problem.** Each treasury had its own order. At 2,000 withdrawals a second, 100 of them had a p99 of 17 s. The plan had to hold 10,000, and up to a million, at a cost that follows the load.

## Which treasuries an epoch visits

The plan visited its one account in every epoch. Each reason for that needed its own replacement.

| reason | now |
|---|---|
| Work left over, or votes awaited | A list that the next epoch takes, up to 16,384. |
| Held or blocked requests | A second list, 16 to an epoch. A small group behaves as before. |
| The fee rate, and the volume's window | An account catches up when it is woken. A read does that on a copy. |
| Requests that gather | The group keeps the timers in one lane for each wait. They end in order, so only a lane's ends are looked at. A heap won't do, since each member times the wait by its own clock. |
| A clock that is set back | The group keeps each member's last four, for accounts to read later. Missing one only keeps the limit stricter. |

I guessed that the volume could always wait for the next wake. Two old tests showed otherwise: a slow clock that missed a vote counts from its *return*. So an account stays on the second list until every member has voted since its last amount.

A template's volume was dated once all earlier templates were confirmed. Across a group, one stuck neighbour would have held it for ever. Each amount now counts its own treasury's templates.

A requester's number has its treasury in the high bits. A table of requesters would save about five bytes a record, and cost a lookup for each.

## Layout

`BenchmarkTreasuries` gives the nth treasury 1/n of the coins and requests, with a checkpoint every 2,000 requests. These are single runs of the process's CPU, on a machine with a load average of 30 to 45.

| treasuries | coins | layout | requests timed | µs a request | ms a checkpoint | manifest | heap |
|---|---|---|---|---|---|---|---|
| 10,000 | 3 million | A run of keys for each shelf | the first 60,000 | 139 | 712 | 33 MiB | 417 MiB |
| 10,000 | 3 million | Short queues side by side | the first 60,000 | 133 | 237 | 1.2 MiB | 183 MiB |
| 10,000 | 3 million | **The same, with more kept in memory** | 100,000, warm | 109 | 171 | 1.3 MiB | 297 MiB |
| 10,000 | 200,000 | the same | 100,000, warm | 62 | 133 | 0.3 MiB | 181 MiB |
| 1,000,000 | about 1.8 million | the same, on up to four cores | 50,000, warm | 208 | 210 | 2.0 MiB | 267 MiB |
| 1 | 3 million | the same | 100,000, warm | 10 | 15 | 0.1 MiB | 12 MiB |

The first two rows include some of the test world's own bookkeeping, which a later profile put at 20 µs. Among a million, most treasuries have one coin, and only 86% of the requests were paid.

- A pool of up to 64 coins lies in its treasury's head. A larger one keeps each shelf's last page under a fixed key, and a queue with no full page numbers its pages from 0 again.
- With 2,048 remembered segments, a checkpoint read a whole segment for most pages, and went through all its other changes each time. On real signers that was 43% of the CPU. It now remembers 32,768, and none that has a hint.
- Keeping a shelf decoded for 12 saves instead of one about halved the time in reads, but took 475 MiB. It is kept for four.
- Checkpoints every 128 KiB instead of 1 MiB gave a p99 of 168 and 190 ms, against 230 and 181, at 600 a second with all processes on four shared cores. That is within the noise, so it stays.
- Drawers of eight shelves were not built. They would have fewer segments, and rewrite more bytes for each coin.

One treasury costs what it did. `BenchmarkRequest`, run alternately, took 9.2, 10.4 and 8.4 µs before, and 9.7, 9.5 and 8.6 after.

## What is still dear

A request among 10,000 treasuries costs about ten times one in a single treasury. It wakes its account four times, and its input, change and deposits each read a page that no other request shares. A trial copies each woken account whole, and a flush encodes each changed head whole. The next steps would be to collect new coins in the head before they are shelved, and to box the lines that are seldom used.

The feed is one ordered list, so deposits can't be applied by fair shares without reordering what receipts chain.
