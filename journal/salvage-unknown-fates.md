# A salvage paid an id twice, and paid a refused id

**Found by** independent testers of the operator's tools, with whole and true records, and every check passing.

| showed as | cause | fix |
|---|---|---|
| An id that was refused after the backup was paid by the successor | A sent id that matched no payment was left out, and so was new | Every sent id that the folder lacks is handed over, and never paid |
| A restored group planned `rent-1`'s transaction for `rent-2`, and the successor paid `rent-1` again | The same, and a template was taken for proof | A forgotten id is contested if a known one has an equal payment. `--unpaid` may name either. |
| `'Q1-bonus` and `inv 7 ` were handed over changed, and paid again | Records were read as payout files, which drop marks and padding | A row with two readings is refused until `--ids` says which |
| From reading: one requester's unpaid id could take another's payment | Nobody asked for the other's records | A folder that is behind needs every requester's |
| From reading: `check` passed while a signed transaction could still pay an unpaid id, which the runbook then sends anew | It only printed a warning | Exit 3 while the file has unpaid ids and the old address has coins |

`check` now takes the records too, which tells a forgotten id from an invented one.

**Rejected.**

- Handing over both readings of an id pays neither again, but may call the true one unpaid, and so invite a new id for it.
- Making the signers wait for the check. The successor pays no inherited id, so the risk lies in new ids, which no signer can recognise. The command `resume` [now waits](resume-before-the-last-check.md).

**Cost.** An id that never reached the old group now needs a new id. Salvage asks about more ids, and wants a header-only file for an idle requester.

**Later.** A folder that has forgotten only refusals shows no sign of it, so [every salvage needs the records](salvage-without-records.md). Equal payments have [their own entry](salvage-equal-payments.md).

**Tests.** `salvage_test.go` and `test/cli/halted.txtar`. Two earlier assertions expected the successor to pay a sent id that matched no payment, and one expected `check` to pass with coins left. They now expect the opposite.
