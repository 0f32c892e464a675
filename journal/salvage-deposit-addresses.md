# A salvage left the coins on deposit addresses behind

**Found by** the author of the Bitcoin adapter, from the code. `test/cli/salvaged-deposits.txtar` then showed it.

**Cause.** `succession move` asked for `Ledger.Coins`, which lists only the charter's address. And only the data folder was asked whether the group had further treasuries, though a folder can be older than the vote, or absent.

## Listing the coins

| option | verdict |
|---|---|
| Take them from the folder's pool | It may be old, or lost. |
| A new call in both ledgers | The simulated node would need a new route, for one rare command. |
| **The feed's deposits, less the inputs of the group's transactions** | Chosen. Change always goes home, so that is exact, and both ledgers have both lists. |

The list must add up to the ledger's own total, or the move fails. Each operator reads the whole history, with its inputs in memory, for each file of 10,000 coins. That is no way to move 30 million; see the [design](succession-of-many-treasuries.md). An input from a deposit address is larger, so the old fee would have been under the stated rate.

## Which addresses, on Bitcoin

The simulated node remembers what a group watches. Bitcoin doesn't, and an unspent output shows nothing of its keys. Deriving all 100 million that a policy allows would take 15 minutes (computed from 89 s for ten million). So `chain.Search` starts from the highest count in the charter, the folder, the successor's policy and `--addresses`. It then widens until the last 10,000 have had no coin, and says where it stopped. What lies beyond a longer gap stays on the old addresses until someone names the count.

## Further treasuries

`close`, `export` and `sweep` asked the signers, until [they could hand over several](succession-of-many-treasuries.md). `salvage`, `check` and `move` refuse if the folder has a second treasury, or the ledger has had a coin for one. A successor's first `resume` asks the ledger too. On Bitcoin the search covers 100 addresses of each of the first 20 treasuries. A payment from any other address of the group's keys stops a salvage too, so no paid id is left out unseen.

Anyone with the charter can pay the address of a treasury that was never created, which would block a salvage on Bitcoin for good. `--one-treasury` gets past that, but not past a payment.

**Not seen:** a treasury that no checked folder knows, and that has had no coin where the search looks. It has paid nothing.
