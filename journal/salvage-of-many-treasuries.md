# A group of several treasuries couldn't be salvaged

**Found by** our own list of known issues.

**How it showed.** `salvage`, `check` and `move` refused as soon as a folder or the ledger knew of a second treasury. Wallets could move the funds, but every id was lost, so a retry elsewhere paid twice.

**Cause.** The proofs, the list of unassigned payments and the move knew one script and one book of names.

**Fix.** We built the [earlier design](succession-of-many-treasuries.md). A requester is named with its treasury throughout, as it already was in tags. So one pass over the ledger serves all treasuries, and a payment proves or blocks only ids of its own.

| question | options | choice |
|---|---|---|
| How many treasuries? | The folder's; the operators' word; the highest that anything shows | The highest. A stranger's coin can add an empty one on Bitcoin, which lists no key. It fails no check, so `--one-treasury` went. |
| Whose is a row of the records? | Treasury 0's unless a column says otherwise; stated in the flag | Stated: `shop`, `3/shop` or `all/shop`. An empty file has no column to say whom it speaks for. A column that contradicts the flag is refused. |
| A treasury that no folder knows | Refuse; copy another's policy; list no key | No key. Its names come from the records. If its next policy gives the key another name, an old id is `ambiguous`, as in treasury 0. |
| A policy that may be outdated | A file to confirm for each; have the checks compare them | Compared. In a [salvage in doubt](signed-checks.md), each further treasury begins paused. |
| A retired treasury | As it was; paused | Paused. It is often retired to a sibling's home, and would have swept its coins back under the dead keys. |
| A wallet's payment from several treasuries' coins | Its first input's treasury; each with an unpaid id that fits | Each. Otherwise an id that the operators had paid that way would pass for unpaid. |
| Listing the successor's doubts | A call for each treasury; a list of the pages | The list. An export of 10,000 treasuries would have made 10,000 more calls. |

On Bitcoin the search shares a million spare addresses among the known treasuries, at 100 to 10,000 each. The old 10,000 for each of 10,000 treasuries would have taken 15 minutes, computed from 89 s for ten million.

**Cost.** The handover has a fourth format, and its successor begins under plan 6. A move still takes 10,000 coins a file, and reads the whole history for each: the bulk move is not built. Addresses in policies are copied as they are.

**Tests.** `several_test.go` and `TestEachTreasurysCoinsMoveToItsOwnNumber` in `salvage`, `test/cli/salvage-of-many.txtar`, and `TestNoSalvageLeavesOutASecondTreasury` on btcd. The simulation now salvages its runs with several treasuries too, where it had expected the refusal.
