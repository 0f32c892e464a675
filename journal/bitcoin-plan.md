# A plan that nodes relay, and stuck payments: a design

**None of this is built or measured.** It changes the plan, so it needs a new version of that. Core's limits are from its release notes: 64 transactions and 101 kvB in an unconfirmed cluster from version 31, and 25 ancestors or descendants before.

## What the plan must learn
Reports need the block's height, and a mark on the last entry of a block. The feed already gives every block an entry, so the plan then has an agreed clock in blocks. The charter's `[bitcoin]` table gains the limits, with 25 transactions and 101 kvB as defaults.

The plan knows only what is buried, while nodes limit only what is unmined. Counting all that is unburied is safe, but at depth 6 a chain would grow once an hour. So signers should also report "mined", as they do "submitted". Three such reports free a template's room. No status rests on that, so a reorganisation costs only some rejections, which are sent again.

## Relay limits
1. Each unconfirmed coin names its cluster, which has a count and a size. A template joins its inputs' clusters, and is planned only if the sum stays within the limits less a reserve for two children.
2. A request that fits nowhere waits, as it does for coins now, and health says that it waits for a block.
3. One large refill is split by one wide transaction, whose outputs are not used until it is mined. Each then starts a cluster of its own. With 23 payments in each, 1,000 need 44 outputs and two blocks.
4. Outputs are limited to the types that both nodes relay, when a request is admitted.

A payee can fill a cluster from outside by spending its output. Templates that are already planned on that change must then wait for a block. So the plan should prefer mined coins, and chain only when it has none.

## Raising a fee
1. Every payment has change, large enough to pay for a child. Admission reserves that.
2. A signer reports a template that is unmined K blocks after it was planned. Three reports, and an agreed rate well above the package's, plan a child. It must not depend on `submitted`, which a rejected parent never reaches.
3. The child spends the last change of the chain, adds a mined coin if it must, and pays for all its unmined ancestors, with a margin. It is an ordinary template, so no coin is in two, and the request's txid stays.
4. A child is never replaced. The next one spends its change.
5. Children draw on their own budget in the policy, over a window, and only on funds that no admitted request needs. Totals and the audit show them apart.
6. The adapter uses `submitpackage` for a parent that is below the node's floor. That needs the parent's signed bytes with the child's, so `cosign` must give both to one collector. btcd lacks the call, and also the floor.

The weak point is that a package has one generation of parents. A chain of three that are all below the floor can't be lifted. So while fees are rising, the plan should not chain at all.

## Proof
The simulation's ledger needs a cluster limit, a floor that moves, and blocks that take the best packages. Its eviction and reorganisations are there. The two cases are a spike from 2 to 200 satoshis a vbyte, and 1,000 payments from one coin. Mainnet stays refused until both pass.
