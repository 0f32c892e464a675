# One requester held up the others in three queues

**Found by** an independent tester of the API's guards. All three were first come, first served.

| how it showed | cause | fix |
|---|---|---|
| Beside reads of 1,000 balances, another's `balance`, `statement` and `withdraw --file` timed out. | A signer keeps 64 treasuries' recent figures, and dropped the oldest between a client's two questions. | The key with the most places gives one up. |
| Beside bulk look-ups, another got no receipt on demand. | The notary's one queue was longer than its timeout, and peers read each repeat of a query again. | A key's first 64 records go at once. The rest take turns by key, in one query at a time. Peers drop repeats of a query that waits. |
| Batches with half their items in each of two treasuries put 100,000 requests in a line, where another waited 30 s. | No line slows the share of batches that span treasuries. | A batch with a sixteenth of its items in long lines takes the share of the longest. |

With the last, the tester's flood left 2,082 in the line, and the other requester waited 3.3 s, on a ledger that takes 2 s.

For receipts I first put a gate before the queue, with 1,024 records under way. It let calls through one by one, so 200 calls made 45 queries, where 12 are allowed. Bulk calls got 17 receipts of a possible 30 in the simulated time, and now get at least 25.

For batches I considered slowing the key's whole spanning share. One full treasury would then hold up a gateway's others.

**Cost.** Bulk receipts come at 2,048 records, or one larger call, for each exchange with the peers. While lines are long, a spanning batch costs a look at each of its treasuries.

**Still open.** With more than 64 keys that read at once, or one key's own reads of more treasuries, figures are still dropped. Each place costs work in every epoch, so more would need figures that are stored only when they change.

**Tests.** `TestReadsOfManyBalancesLeaveAnothersFigures`, `TestBulkCallsLeaveRoomForAnothersReceipt` and `TestABatchThatSpansTreasuriesWaitsWithTheLongLineThatItAddsTo`.
