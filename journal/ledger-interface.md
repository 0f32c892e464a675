# The ledger's interface, and its follower

**Problem.** Two pieces of work were waiting: an adapter for a Bitcoin node, and groups with many scripts. Neither fitted. `ledger.Ledger` had one address and a hash formula of the simulated node's. A node that was merely behind halted its signer. `audit`, `succession`, `resume`, `init` and `charter create` used the simulated node's client directly. And a dozen parts of the replica read the follower's fields.

## Decisions

| question | choice | rejected, and why |
|---|---|---|
| What is a position? | It still counts entries, for the whole group. An entry also has its block's height, for messages. | The height itself. A block can have over 1,000 of a group's events or none, and stored states, cursors and receipts all count entries. An adapter needs its own index anyway. |
| How does a deposit name its script? | `Deposit{Script, Coins}`, a run of coins | A script in each coin. Coins are passed on in slices of 1,000, and each would have had to be copied. |
| Is a short node behind, or forked? | The node says, in `Terms.MayLag`. | Always behind. A simulated node has the only copy, so what it lacks is lost, and signers must halt on a restored one. |
| Evictions | `Update.Evicted`. The follower ends the stream, and the next one's listing shows what is owed. | Putting one template back in the cosigner. That would be a second path beside the one that every lost mempool already takes. The cost is a pause of 100 ms in that signer's signing. |
| History | `ledger.History`, by a treasury's script, at its group's positions | History by group. Audits and salvages are of one treasury. |
| Where is a back end chosen? | `chain.Open` alone | |

There were two ways for lag to halt a signer, and I first saw only the check when a stream opens. The other was a stream that became current short of a point that the signer had noticed before its restart. With `MayLag` it now waits there too, without signing.

An adapter should still keep raw transactions and send them again itself. A signer can collect new signatures for an evicted one only if its peers' nodes have dropped it too.

## The follower
It is now package `follow`. It reaches the signer through three small interfaces and three functions in its `Config`, and other parts get a `Status` value. The logic moved as it was, and the simulation's fixed seeds pass unchanged.

## A slow ledger is not a missing one
`health` said `no-ledger` after 90 s on a ledger with a delay of 150 s. The limit was 90 s, or four times the recent wait, and a group that had yet to see a slow confirmation had no recent wait. A setting would have been wrong by default. Dropping the rule would hide a ledger that takes transactions and never confirms them. So the node states its delay with its feed, and the limit is four times that.

## What is not done
The simulated node serves one script to a group, and the plan's reports name no script. The follower drops a stream that shows a deposit to any script but the wallet's. Lag, heights and evictions come only from the simulation's model (`own_nodes_test.go`), and not from its random faults.
