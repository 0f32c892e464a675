# An emptied line kept a page, and old groups' signers diverged

With 500 million past requests, one or two signers often derived another state than the quorum, a few seconds into the load. They rebuilt from their peers, and the audits passed.

A line of waiting requests keeps its end in its treasury's head, unless that is over 256 bytes. It then gets a page of its own, which the next save removes. But a save passed over empty lines, so the page stayed. Each signer saves treasury 0 at times of its own, so only some had it. A request's number takes a fifth byte from 2^28 on, and below that no end is large enough. No simulation counts that far.

From plan 7 on, a save removes the page of a line that has emptied. Plan 6 stores what it did, since a signer of 0.6.0 would keep the page.

The first suspects were the look ahead at ids and the file of filters, since only old groups have those. A build that kept its last checkpoints' pages in memory caught it at the fourth try: one page differed, the end of treasury 0's line, with 58 numbers in 291 bytes.

## A race that the search turned up

Asking whether a checkpoint is still being written also drops the layers that are written. For a short while the loop asked that during a loan, whose goroutine reads those layers. It no longer does.
