# A payout file beside a busy neighbour

`withdraw --file` [compares new ids with the latest 100,000 requests](repeated-payouts.md). It found those by their numbers, which are now the whole group's. At 2,000 a second, that is under a minute of a quiet treasury's past.

On real processes, a treasury paid `inv-000` to `inv-004`. Its neighbour paid 160,000 requests, and it paid two more. A file with `inv_0` to `inv_4`, under another name, was then paid again. Without the neighbour, the command stopped.

| option | verdict |
|---|---|
| List 100,000 of its own requests, the newest first | Not built. Those pages can't be asked for ahead. Each request may also lie in its own segment of the archive, at [about 40 ms each](old-ids-tested.md#a-quiet-treasurys-past). |
| Keep the search by numbers, and then read back until it has seen 10,000 of its own | Chosen. A busy requester makes no further call, and a quiet one makes up to ten. |

Reading back ends at a short page. So it covers only 32 requests that each lie in another old segment, or 4,096 of a treasury in which other requesters make most. The look-ups of likely ids and the results file still apply beyond that.

**The price.** A quiet treasury's file now reads old records more often. If no signer can reach them, the command sends nothing and exits with 3, even when every id is new. That was so already for a treasury with no recent request, and is how the bug was found. A single withdrawal needs no archive.

## What else was tried

These ran on real processes, with a horizon of 2,048 requests, and found nothing.

| case | checked |
|---|---|
| A group of 0.4.0 gets backups and five treasuries. Reviews, cancels, merges and a retirement run while one disk or all are lost. | Answers, live events and ended periods read the same later. Statements match lists and the ledger. |
| Backups begin with the upgrade, and disks are lost before or just after the cut. | Each payment in flight is paid once. |
| All disks are lost while 150 idle treasuries have merges and reviews due. | All finish with no further call. |
| Every archive is emptied. | Old ids get `unavailable`. New ids, old pending requests and today's statement go on. |
| Sweeps, held requests and a payment to itself are open at the cut. | The books open and close with the ledger's sums. |
