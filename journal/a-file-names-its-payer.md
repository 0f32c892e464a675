# A payout file names its payer

**Problem.** An id belongs to one requester in one treasury. A copy of a paid file, run with another key or at another treasury, was a new set of requests. Three searches had been added in turn: `POST repeats` for other requesters, `if_repeat` for the gap between that search and the batch, and a sampled search of the key's other treasuries. Three expected failures remained:

- Another key at another treasury paid the copy. No search may look there.
- Results named no sender, so a cancel here hid a waiting payment elsewhere.
- The search itself confirmed a guess at another requester's request.

The first and the last pull in opposite directions: a search that finds every copy tells every guesser.

**Choice.** The file says whose it is, in a column `payer`, and the command refuses any other sender. Every copy is then the same requests, and no question is put to the group about anyone else. The results have the column too.

| question | chosen | rejected, and why |
|---|---|---|
| The value | `REQUESTER/TREASURY/GROUP`, with the last 12 characters of the group's address | The whole address adds 50 MB to a million rows, and the reader takes any address for a sign of a payout. The fingerprint is not in a successor's charter, so a successor could not know its predecessor's files. With the number last, a file cut in `…/12` would name treasury 1. |
| Who may omit it | A group that has had one treasury and one requester, as the signers say in `sole_payer` | The present policy misses a requester that has left. The history of the rules misses a predecessor's requesters, and changes from before 0.5.0. |
| While 0.6.0 still runs | `sole_payer` is absent until plan 7, so the column is needed | A field that says "several" would be absent, and so unsafe, in just that period. Giving either field at once splits the answers of a half-upgraded 6-of-7. |
| A file with no new row | It needs no column | It can pay nothing, and old files are run again for their results. |
| `if_repeat` under plan 7 | A new id gets `malformed`; a known id gets its status | Ignoring the field would drop a guard in silence. Treating the item as invalid would answer a resend of an admitted id with a final error. |

**A wrong first guess: deleting the route is harmless.** The command of 0.6.0 reads `not_found` from `POST repeats` as "these signers are older", and then skips both of its searches. Against new signers it would have paid copies with neither guard. So the route still answers: `not_found` where the group has a sole payer, and otherwise an error that says to upgrade. It reads no body. `TestTheClientsOf060WithdrawAndRead` and `TestTheCommandLineOf060PaysFromANewGroup` run that command.

**What stayed.** The check of a recorded row against the group's answer was to go. Results of 0.6.0 name no payer, and a row of one's own can stand beside a conflict, so the comparison of address, amount and txid stays. Only the guess that a cancelled request is one's own went: with no payer in the row, the command now asks.

**Checks.** The `variants` tool saved a file with the column first, and one with it last, in 60 ways each. None was misread. 49 gave the clean result, and the other 71 were refused with a cause: damaged cells, titles, doubtful amounts, an unknown column, or no line end after an amount. The frozen tapes of plans 5 and 6 replay unchanged.

**What is left.** Someone who changes the value makes new requests. The results beside the file then object, and a copy has none.
