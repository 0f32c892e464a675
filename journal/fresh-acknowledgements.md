# Fresh acknowledgements, and stored results

## The fault

A receipt shows that a status was reached. Status reads already allowed for that, but a submission took any sound receipt as its answer. One liar that repeated its first answer made both clients return `received` after `confirmed`. The generated lies missed it, as [they did before](believing-signers.md#trying-every-lie): this lie is a whole, true answer.

Reading every path found three that showed such a status: `Withdraw` until `Received`, the first progress call of `Send`, and a conflict, which describes the earlier request. Statuses, lists, balances and events need vouchers on both sides, and the other receipts are of final statuses.

## Options

The last two were built. The others were ruled out by reasoning.

| option | why not |
|---|---|
| Remember each id's furthest status | It grows without bound, and does nothing for a client that has just started. |
| Learn the group's epoch once, and remember from there | Another process can have the request confirmed after that. |
| Believe a receipt unless `retry` is set | That flag is the liar's word. |
| Put a time in the receipt | Clocks may be wrong, and a replay within the allowance still works. |
| Read the status after every acknowledgement | It doubles the wait. |
| Read the status beside the batch | No added wait, but three ordered reads of every id, and the answer is often `committed`, which has no receipt. |
| A nonce in a header, which the asked signer puts in its block | Release 0.2.0 refuses a block with more bytes. Were new signers to take such blocks, a liar could make one during an upgrade, and the old signers could follow nothing built on it. |
| A nonce as a field of the body | 0.2.0 refuses the field, and what a block may hold would change likewise. |
| Ask a quorum for their epoch, beside the batch | Built first (commit 6450689), since it works with 0.2.0's signers. But it costs five calls for each batch, each on a signer's loop, and sometimes loses its race. |
| **A salted body, and a leaf for each batch's signature in the epoch's tree** | No call. It takes version 3 of the plan, so a group that is upgrading pays a status read for each acknowledgement. |

## The salt

A signature already travels in every block, and nobody can foresee it. But Ed25519 gives a repeated body the same one, and a repeated body is the very case. JSON's white space is the one part of a body that every release passes over, so 64 characters of it carry 128 random bits. With the salt taken out, the tests of old acknowledgements fail.

The leaves come after those of the facts, so no index moves, and to a client of 0.2.0 they are only more siblings. The path is a field beside the receipt and not a third format: it means nothing once the call is over, so nobody should keep it. A hedge carries the same signature, so whichever copy is ordered first, both answers are fresh.

It costs each signer about two hashes for each batch, and 64 bytes of its block.

## The poll, which lost

The receipt's height is the epoch that admitted the request. No status passes `received` until a quorum has planned that epoch. So if a quorum names earlier epochs during the call, one of them is honest and in both, and `received` was true at some moment of the call. Three answers are too few: two liars and one signer that lags. A signer that is not ready doesn't count, since it may have been further before a restart.

The question takes no round and the batch takes four, so its answers are nearly always first. If not, the client reads the status. It doesn't send the batch again, which under overload would triple what the group orders.

How often it still had to read: counts against `quorate dev`, one run each, on a shared 32-core machine at a load average of 70.

| client | these signers | 0.2.0's |
|---|---|---|
| Go, a new client for each withdrawal, with and without receipts | 0 of 200 | 0 of 200 |
| Python, likewise | 0 of 100 | 0 of 100 |
| Go, `Send` at up to 2,000/s | 14 of 6,000 | 0 of 6,000 |
| The same, keeping receipts | 2 of 6,000 | 0 of 6,000 |

The CPU that the extra calls took was not measured.

A wrong guess: asking exactly five seemed enough, since a liar that names a high epoch only forces a read, and is then asked last. But the read may find `committed`, and the caller then has no receipt. So a client that keeps receipts asks all seven, and two liars can't force the read.

A test showed this. Its stand-in group orders a batch in no time, so the poll lost the race. That case was moved to the simulated clock, with `health` made four times as quick. It checked as much as before, but under kinder timing. With the salt there is no race, so the case is back as it was.

## Stored results

Python had one reader for signers' answers and for stored results. Dropping a conflict is right for the first, since the client finds conflicts itself, and turned the second into a success with the other payee's address. There are now two readers. `quorate receipt` dropped it on purpose too, as text that no receipt covers. But only the caller knows what it asked for, so the file is believed on that point: a forged conflict can only make the check fail.

0.2.0 wrote the conflict to its files correctly, so those are now read as conflicts. One that it loaded and stored again has lost the mark, and equals the earlier request's own result. Only comparing the address and amount with the order can tell.

`CheckReceipt` and `Verifier.check` still pass a conflict. The error stays in the result, and the proof of the earlier request is what a dispute needs.

In Go, a withdrawal that the client itself found invalid had its error only beside the result, which was stored as a bare `unknown`. It is now in the result as well.
