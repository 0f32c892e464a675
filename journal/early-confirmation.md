# Telling the client before the order does

A confirmation that goes through the order waits for a block and three more rounds. Across regions that alone broke the 500 ms target.

| option | why not |
|---|---|
| Answer from the signer's own ledger connection | Another signer, asked next, may say `submitted`. |
| The same, with every read checking the ledger | Reads stop when the ledger does, and signers with different chain nodes still disagree. |
| Answer once five signers' blocks have marked the ledger position | Chosen. |

The cost falls on reads. A read of an unfinished request must wait until the ordered position has reached the marks of five signers, from blocks made after it began. I first planned a separate question to the peers for that. It isn't needed: every block two rounds after the epoch that ordered the read's own block must be younger than the read. (Lookups have since got [that question](read-index.md) after all, to save rounds.) A retry's answer shows a status too, so it waits at the same gate; that was easy to miss. The planted bug `no-gate.patch` shows that the simulation notices if the gate goes.

`experiments/variants/confirm-through-order.patch` is the other side. At 2,000/s on one busy machine, three runs each, in ms:

| | early: p50 | p99 | through the order: p50 | p99 |
|---|---|---|---|---|
| one site | 28, 26, 28 | 53, 51, 60 | 36, 31, 37 | 69, 59, 78 |
| 40 ms on every link | 362, 358, 384 | 416, 406, 435 | 467, 442, 480 | 538, 480, 544 |

Since release 0.1.0 the five blocks attest a hash of what the entry paid, and not only its position: see [receipts](receipts.md).

If exactly five signers are up, and one alone saw an entry just before the ledger died, such reads wait for the ledger. They time out, and are never wrong.
