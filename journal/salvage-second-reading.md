# A second reading of the salvage

The [salvage](salvage-without-guessing.md) was read against its runbook, and each doubt was staged on real processes.

## A payment after the salvage was made again

One operator salvaged while the other signers still ran, and the old group paid one more id. The funds moved, `resume` passed, and the successor paid that id again. `succession check` is meant to catch that, but nothing makes anyone run it. `resume` looked only at payments that fit an id which was handed over as unpaid.

| what `resume` could demand | outcome |
|---|---|
| That the handover has every payment of the old address | On paper. It refuses after each theft, and holds the whole history in memory. |
| That it has every tagged payment | On paper. Each of five votes reads the whole list and ledger, while new requests wait. |
| **That it has the last tagged payment** | Chosen. A handover has all tagged payments up to some moment, so the last stands for the rest. It is sought near the end first. |

A late refusal leaves no trace on the ledger, and a late payment of 0.3.0 or earlier has no tag. Those still rest on the runbook's first step and on the check.

## `--foreign` turned paid ids into unpaid ones

With a payee's address in `--foreign`, two ids that shared a transaction were handed over as "unpaid", which tells the requester to send them under new ids. A tagged transaction was made for a request, so the flag now leaves it in. The rule above needs that too. A thief who imitates a tag only puts its own address and amount in doubt. Inherited payments with no id are left to `succession assign`, since their tags are not at hand.

## Small coins kept the check from ever passing

`move` took only coins that could pay for a transaction alone. In 5-of-7, one of 546 satoshis could not, at any rate, and `check` exited with 3 while anything was left. With 200 such coins `resume` refused too, and its way out asks for a check that has passed. Now a coin moves if it pays for its own input, and the check compares what is left with the smallest unpaid request, as `resume` does.

## Smaller things

- A program's log of what it sent was refused if it had a retry. `--ids NAME=exact` now takes repeated ids. A spreadsheet still can't, since there a repeat may be two ids that were rounded.
- `assign` at a closed group failed with three wrong reasons. It now names the right one.

## Wrong guesses

- That `assign` after the close would change the handover. The plan refuses it, and the third group settled the doubt.
- That a restored group could refuse an id which it had paid, and hand that refusal on. It takes no request until it has checked the ledger.

## The tests

The seeded histories had no unpaid ids, so no id could take another's share of a transaction. They now have four. New tests cover the tag of a shared transaction, an id whose tag is on two payments, and racing `init`s. Each fails when its check is removed.
