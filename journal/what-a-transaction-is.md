# What a transaction is, and whose money it brings

**Problem.** [Returns passed for sweeps](return-passed-for-a-sweep.md). Any fix had to leave the ledger's entries as they are, since signers of two releases must report equal bytes. An entry carries two things about a deposit's transaction: whose coins it spent, and a count of hops from 0 to 8.

## The mark of a return

| option | verdict |
|---|---|
| A new sequence, which the ledgers learn to read | Two releases would report other entries for the same block. |
| A new sequence, which the ledgers don't read | The plan couldn't tell a return from a salvage's move or a payment. A return to the treasury's own deposit address would stay `itself`, and so unscreened. Older commands would take a return to the successor's home for the move that ends a salvaged group. |
| The count 8 | Chosen. Every release carries it, and reads it as "paid no request". From plan 6 on all sweeps bear 1. |

The count 8 was also that of the last sweep in a circle under plan 5. Such a sweep now reads as a return. That errs on the safe side: its money counts as from outside at a home, where no back end credits it.

A transaction with one input and the count 1 may be a sweep or a return of plan 7. `KindOf` says so, and leaves the rest to the coin's record.

## Whether a sweep is screened

| option | verdict |
|---|---|
| Trust a sweep's mark at a home | My first plan, and enough for all that the testers had shown. But a miner can send its imitation to the home just as well, and a depositor can have a group of plan 7 return its coin there. Nobody is credited, but the pool is tainted, which is what screening is for. |
| Trust it only until the first resume | The imitation can come first. |
| Verify the sweep's signatures | That takes the amounts of its inputs. Those coins are older than the starting block, and a node needs no index of transactions. |
| Freeze it | Chosen. The rule is then one line: only what the treasury knows by its outpoints is its own. |

**Cost.** At a successor that screens, an approver releases each transaction of the sweep, as after a salvage. A sweep that the operators direct to a customer's address now counts as that customer's deposit.
