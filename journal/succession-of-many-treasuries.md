# Design: succession and salvage with many treasuries

Nothing here is built or measured. Today the commands [refuse such a group](salvage-deposit-addresses.md), so it can't replace an operator and keep its ids.

## The unit is the group

| option | verdict |
|---|---|
| A handover for each treasury | It would let a fleet move one treasury. But replacing an operator would take 10,000 votes, and a running group would have to import ids through its order. |
| **One handover, with every treasury under its old number** | Chosen. Requests are numbered by the group, so the file stays one stream, and founding stays offline. |

## The file, format 3

After the header comes one part for each treasury, retired ones included, and then the requests in order, each with its treasury. A part has the treasury's requesters and keys, its policy, its own pause, where it was retired to, and its unassigned payments. The charter holds only treasury 0's policy, so its digest of the file is what approves the others. `charter create` must print them, with equal ones grouped. Parts are streamed, since today's header may have only 64 MiB.

The charter's predecessor gains the old fingerprint, without which its addresses can't be derived, and whether it was salvaged. A closed group of one treasury keeps its present format.

## An orderly succession

1. `close` becomes a vote of the group. It sets one flag, so that it touches no idle account, and stops creations.
2. Names freeze at the close, but a policy must stay open to votes, since fees and held requests may need one. So the file has each policy as of the close, which an account saves at its first later change.
3. The group keeps one count of unsettled requests. `export` waits for zero, and names the treasuries that hold it up. One paused treasury would keep all the others closed, so `close` lists those first.
4. The successor's treasuries begin paused, each until its funds have come. One `resume` may release a range of them, and leaves an inherited pause in force.
5. `sweep` names the successor's keys and chain code, and treasury N goes to its home N. Sweeps share the fair budgets, and no transaction mixes two treasuries. A retired treasury keeps its own destination.

All deposit addresses change. The old group goes on sweeping and listing deposits, and only its list says whose a late one was.

## A salvage

Today's proofs run once for each treasury, over the transactions that spend its coins. A payment in doubt then blocks only its own treasury. The requesters' records gain a column `treasury`.

A folder may be older than a creation. The count is then the highest that any folder, record or the ledger shows. A treasury that no folder knows is handed over with no policy, and with all its unproven payments unassigned. It admits nothing until five operators give it a policy. Its number is never used again.

Each `check` signs that its signer has ended and that the digest covers its folder. The signers of a salvage's successor refuse a resume without enough of those, which [enforces](ending-a-salvaged-group.md) what is now a step of the runbook.

Passing a file round for each 10,000 coins would take 3,000 rounds for 30 million. Instead each operator derives the same transactions from one position of the ledger, and writes its signatures to a file of its own, about 2 GB. Anyone can merge five of those. The ledgers then need a streamed list of coins with their places.

## Order of work, and its tests

First the format and founding, then close and export, the sweep, and last the salvage. In the simulation, every id of every treasury is sent again to the successor, and each treasury's funds must arrive at its own number. Staged cases: one id in two treasuries, a creation that races the close, a folder from before a creation, a treasury that pays another during the sweep, and a thief's transaction that mixes two.
