# A salvage proves, or says that it can't

**Problem.** A salvage matched the ledger's payments to the requesters' records by address and amount, and refused when that was not unique. It had been patched many times (the other `salvage-*.md` files), and three faults remained:

- A key was rotated after the backup, and the successor listed it under the name on its card. Every retried id was new under that name, and was paid again, after seven passing checks.
- If the records omitted an untagged payment, an unpaid id with the same address and amount took it.
- True records were refused if equal shared requests were out of order.

## Names

In every successor, a withdrawal with the id, address and amount of an inherited request under another name is `ambiguous`. The rule reads only the charter's count of inherited requests, so it covers successors that earlier releases founded, with nothing to convert. The mark for salvaged groups of 0.1.0 is now only skipped in old files.

It costs one search of the id index for each other name, and only in successors. A second index, by id alone, would make that one search. I left it out, because the upgrade would have to build it from every inherited record while payments stand.

## Payments

A request is confirmed by the folder's template or by a tag, and by nothing else. Any other payment goes in the handover with no id, and whatever fits it is `ambiguous` until a quorum assigns it. So no set of records can contradict the ledger, and the salvage has nothing to refuse.

| question | choice | the alternative |
|---|---|---|
| Who compares tags? | The salvage, by one look-up for each listed id | The successor could, at a retry. That would also confirm ids that the records omit. But the plan would carry its ancestors' keys and the old tag for ever, and would hold confirmed requests that are neither inherited nor its own, which the audit, events and receipts don't expect. |
| A withdrawal fits a payment, but not its tag | `ambiguous` | Paying it is a guess. The tag covers the name, which is what the first fault changes, and a wallet's lock time looks like a tag. |
| A shared transaction | Its tag is tried once, if just one request fits each output | The search of 4,096 orders went. Trying nothing would put every forgotten payroll in doubt. |
| An untagged template that the group never confirmed | No proof | A restored group can plan a forgotten payment's very transaction for another id. |
| The records' txids | Read only by `succession assign`, under a quorum's vote | In the salvage they were a second, unchecked kind of proof. |
| The ledger may trail | No question is asked | The salvage used to demand `--unpaid`. The check after the funds have moved finds such a payment, and so does the successor's first `resume`. |

Without `assign`, a rent of the same amount to the same address could never be paid again. That is why the doubt needs a way out, and why that is a vote.

## Limits

- An id that the records omit can't be assigned, since it has no record. It stays `ambiguous`, as does all with its address and amount. Salvage again with whole records before the successor pays, or change later amounts by a satoshi.
- A refusal that both the folder and the records lack leaves no trace, and that id is new to the successor.
- A handover lists at most 500,000 payments with no id, and a vote assigns 2,000.
- A match that an earlier release's salvage guessed stays in that successor's records.

**Tests.** `TestNoSalvageIsRefusedOrPaysAnIDAgain` plays 40 seeded histories with shuffled and partial records. `test/cli/unassigned.txtar` runs the way out on real processes.

The simulation now salvages every group that it restores: 15 of the seeds 0 to 299, with 113 requests confirmed and 26 payments left unassigned. Without the rule for names two tests fail, and without the rule for payments at least eight. The package went from 1,246 lines to 665.

Three older testers' scripts (the order after a theft, founding with the ledger down, and systemd) predate `--requests`. They pass with a header-only file added.

## Moving the funds

The runbook used to end with five operators importing their keys into another wallet. `succession move` has them sign one file in turn. A PSBT would suit other wallets, but each operator would then have to vet arbitrary transactions. This file holds only coins and signatures: each operator rebuilds the transactions from the successor and the fee rate that it states itself, and checks the coins on the ledger.
