# Attempts at three things that liars can still do

Each was built in a scratch copy. None is in the product.

## An idle group

| attempt | result |
|---|---|
| Wait 500 ms before joining a round that one peer has begun, unless a block is urgent | `TestALiarCannotKeepAnIdleGroupRunningRounds` passes. If its liar marks the blocks urgent, the group runs 600 rounds, as before. |
| Health's reads wait four times longer after each that saw new twins of the signer's own (`experiments/open/restrain-tests.patch`) | Of five busy seeds, three pass. 77930202 and 1000031930066 don't. |

Health's reads begin most of those seeds' rounds. But a read whose blocks keep losing runs rounds for its whole 5 s, and some copies see none of their twins. In 77930202, each of a liar's blocks also has a false report, for which honest signers begin the next round. So the second attempt would add a timer and close nothing. A cure needs blocks that prove their demand.

## A flood in the upgrade from 0.1.0

Peers have no room for the twin that decides an epoch, since a tree of twins fills the budget of the signer that names it.

**Attempt.** While the rounds stand still, take a named twin without a budget if it is complete and bears on a slot. Few in each place can. `TestAFloodOfTwinsCannotStopTheCutFromPlan1` then passes.

The liars need only put one more twin behind the deciding one, which bears on no slot. That is worse than the known stall of 10 s, with or without the attempt: nothing was paid in 90 s. A restart of the five ended it. `TestAFloodOfTwinsCannotKeepOutTheEvidencesHistory` is expected to fail.

A budget for evidence and its history was not built. It would have to hold all that the naming signer may have accepted, which is the next problem.

## Trees of twins

**Attempt.** Let the blocks that a signer takes beyond its budgets grow with the stall, by as many again every 100 ms.

| test in `twin_trees_test.go` | as it is | with the attempt |
|---|---|---|
| A backer that peers never see | Unpaid after 30 s | In time |
| A tree for each signer | Unpaid after 30 s | 5.1 s |
| Liars that share the work | Unpaid after 30 s | 5.7 s |

So room is all that those stalls lack. But with a third signer down, the liars choose how long the rounds stand still. By reading, they could then add thousands of the largest blocks a second to each budget, until memory or the disk is full. Any cap brings the stall back, since each signer may accept a capful that its peers must hold beside their own. The cure is to need no whole history, as [the vouched rule](vouched-history.md) tried.
