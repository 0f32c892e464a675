# Following the runbook through several successors

The new checks of `resume` and `succession close` had been tried on what they must refuse. We tried them on sound cases: sixteen stories on real 5-of-7 groups, which chained replacements, salvages, thefts and a stolen requester's key. At the end of each story that got there, the old ids were sent again and the ledger's payments counted. None was paid twice. Five stories went wrong.

| story | what happened | now |
|---|---|---|
| A successor is replaced before it ever resumed | The sweep said "In force", and no coin moved, since the group was paused. | The command and the runbook say that it needs a resume. A pause should still stop a sweep: it is the only brake that three operators have. |
| Every folder is lost | `succession move` said only "no such file". | It and the runbook name `--without-data`. It doesn't assume that, because a wrong path may hide a running signer. |
| A successor is robbed, and its predecessor runs on as the runbook asked | A later deposit was swept to the stolen keys. | The runbook stops earlier groups too. The sweep still can't be redirected, which is listed as a limit. |
| A group is robbed before its first payment | `resume` takes the theft for a lost payment. | Left. It names `--unpaid-is-final`, which the passed check allows. |
| A group refused a request, and never had funds | `resume` finds no history. | Left, with the same way out. The wrong ledger node looks just so. |

## One rule hid another from the tests

Once `resume` looked for the last payment, every test of its search for payments that fit an unpaid id passed without that search: the fitting payment was always the last. Six of twelve planted faults in `unpaid.go` went unseen. The tests now also have a fitting payment that is earlier and not the first output, a last payment at the end of a long history, and an unused predecessor.
