# An agreed height in place of ticks, and two more finds on Bitcoin

## A round for each block
A tester stopped a group for 700 blocks, and the first confirmation then took 51 to 59 s. The [tick](bitcoin-feed.md) cost a trip through the order for each block, and a signer answers only once its feed is current.

| option | verdict |
|---|---|
| One tick for many blocks | Signers would have to agree on how many, and their nodes differ. |
| A tick at every hundredth height | A new range would wait up to a hundred blocks. |
| Agree on the height | Chosen. |

Signers report their tips, which children need anyway. The third highest, less the depth, is the plan's *horizon*. No signer scans past it, and a new range begins at it. So a range never begins at a block that anyone has scanned, and it takes effect at once. One trip opens any number of blocks, and the ticks are gone. The same script now takes 2.2 s, in one run on a busy machine.

I missed one case at first. An index can be ahead of its plan, as after a restore, and the stream then showed nothing, not even the tip that would raise the horizon.

I missed a second one for longer. A stream was current while its index was up to 12 buried blocks short, since those are searched for spends too. But only a spend of a coin in the index counts. On btcd, a group on older copies of its backups had forgotten a deposit and the payment from it. It signed before its horizon had risen, paid that id again, and then halted. With 5 s between the start and the request, it halted in time.

A stream is now current only with every buried block scanned. That costs one trip through the order, and only if blocks were missed. Looking up inputs in the unscanned blocks would have saved the trip, but missed a coinbase that matures there.

## An audit through a node that lags
It called paid requests lost. The tester's patch turned every such finding into "no verdict", which would hide a true loss for ever. The balance now gives the group's buried height. After each page with a confirmed request, the audit waits until its node has that block. What is missing then is lost. If the node never gets there, the audit names both heights and exits with 3. At first each such wait listed the node's mempool, so once for each treasury. A height that was reached now takes no call.

## The index's disk
Five of 14 kinds of damage were not rebuilt, and a deleted folder ended the signer, as a full disk would have. The tester's patch looked for the folder at each poll, which leaves a race. The cause was Pebble outside the store's shield, so the index is now behind it. Every failure then has one of two remedies. After the system's own complaint, such as a full disk, the index is opened again as after a crash, and keeps what it had. Anything else is damage, and it is derived again.

Behind the shield a write must not wait for Pebble's compactions, which may never end. I lifted that wait, and the first blocks after deriving 10 million addresses then took up to 2,117 ms. The index now waits by itself, and gives up when the disk fails. The worst is 972 ms, one run each.
