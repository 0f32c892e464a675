# Newer disks ordered blocks of an abandoned history

**Found by** the fix for [a restored signer](restored-and-undone.md), when its fault was staged again with the ledger down. A restored group that never reaches the ledger stores no halt. One of its signers kept running while six got their newer disks back. Those mixed both histories, and stalled or set their disks aside.

**Cause.** A block may lack a parent whose place is closed. So the second history needed no common ancestor to get in, and brought a twin by every member in each undecided round.

**Fix** (`order/foreign.go`). A block is *foreign* if its parents differ from the signer's own blocks of that round in three places, which is as many as two quorums share. No honest block of a sound group does. A foreign block is held as a twin, even where it is the first in its place, so all that builds on it is foreign too. It is accepted only as an ancestor of a block that isn't.

The restored signer then can't order its peers' blocks either, and so never found that it had diverged. It now gives way when the present blocks of four peers that have vetted the ledger are foreign to it. [Greater distances](abandoned-far-apart.md) took a further rule.

| way | verdict |
|---|---|
| Drop a peer whose old blocks attest other heads | The [first attempt](restored-and-undone.md). It stalled sound groups. |
| Refuse a block whose references differ | On paper. A liar can make references up, and a signer that lacks the round builds on that block. The others would never accept that signer's again. |
| Refuse a block with three parents that are held as twins | Built: `experiments/open/twinned-parents.patch`. 16 of 300 restore seeds stalled. The lowest foreign blocks still took empty places, other ones at each signer, and then honest blocks seemed to have too many twins. |
| Compare heads before any block passes | On paper. Only the signer that is ahead can compare, and it may have dropped that link. |

**Tests.** `TestNewerDisksOrderNothingFromAnAbandonedHistory` was expected to fail, and passes. Its last step asked the simulated clients, which take no notes in a restored group, so it could never have passed. It now looks at all seven states. `TestABlockWithOtherParentsIsAcceptedOnlyAsAnAncestor` has the liar's case. The restore seeds from 900,000,002,000 to 900,000,005,000 pass. With real processes, the six kept their history and paid in eight runs of eight, against two of four before.

A first sweep of 3,000 seeds found two faults in the fix:

| seed ending in | cause | mend |
|---|---|---|
| 2240 | The restored signer copied its peers' state, kept its blocks, and built on those. | It starts empty instead, if three peers' present blocks are foreign to it. |
| 2690 | A foreign block in an empty place made the real one a twin that nobody needs. That was dropped, and its parents never fetched. | A foreign block holds no place. |

**What is left.** A signer that holds no block of the round before can't tell, as just after a copy or a replay. It may follow the restored signer, and rebuilds once four peers say so. A liar can pull foreign blocks in as its own block's ancestors. It needs no restored folder for that, if it kept the blocks itself. In `TestALiarWithARestoredSignersBlocksSplitsNoNewerDisks`, which is expected to fail, it shows them to one signer. A signer on a newer disk then derived another state in 28 seeds of 30, and in none without those parents.

**Cost.** Seven comparisons for each block, twice.

The restore seeds no longer find the planted `old-abandoned-dissent` within 300, probably since those blocks are not accepted. `TestOnlyMembersPresentWordContradicts` still does.

## A second reader
No fault was found. Within the model, an honest block's parents differ from a signer's own only in the places of liars and old disks, and those are fewer than two quorums share. So no honest block is foreign, and liars are too few to make a signer give way. A foreign block is on a budget until it takes its place, and a restart takes blocks in the order in which they were accepted.

`TestLiarsThatMakeUpReferencesMakeNoHonestBlockForeign` draws such liars. In 150 worlds the signers kept one order, and had caught up 0.13 s after the liars stopped, on average; without the rule, 0.15 s. With one place fewer as the threshold, the test fails. It first stalled with and without the rule, because its signers had no history to replay.

By reading, one case is left. Keys that are stolen later could sign twins for a round that already has an old disk's forgotten block. A laggard that is shown all three takes the honest blocks for foreign, and rebuilds.

## The rules against a second history

A group whose disks are [rolled back unnoticed](../docs/disasters.md#a-restored-group) signs a second history until it finds out. These rules keep that from doing harm:

| rule | |
|---|---|
| No new request before the check | A signer takes none until it has checked the ledger since its start, or three peers' present runs have. What a restored group acknowledged would be lost with its history. |
| A transaction names its requests | If a liar orders a request with a forgotten payment's address and amount, that gets another [tag](../docs/treasury.md#tags). So the old transaction stays unknown. |
| Foreign blocks are twins | A block is *foreign* if its parents differ from the signer's own blocks of that round in three places, which no honest block does. It is accepted only as an ancestor of one that isn't. |
| A halt on a spend is stored | The signer goes on only with those runs of its peers that it knew then, so that they find out too. It gives any other no block, history or state. |
| Only present dissent counts | A signer has diverged only by the word of peers' present runs, which have checked the ledger. |
| A copy must not forget | A signer refuses a state with fewer requests, templates or confirmations than a quorum has agreed on with it. |

## Dissent in a status

A newer disk was set aside when the restored group came to rest at exactly its last epoch. No quorum has attested a disk's last epoch, as far as that disk knows, so four statuses with another head there looked like the signer's own mistake. It showed by chance, in 3 of 24 seeds, once loans had shifted the epochs of an older test.

A signer that has diverged derives another head *from the same order*. Only a block that it has accepted shows that its author builds on that order. So a status no longer counts as dissent, and a signer leaves its history only for a copy that passes `KeptBy`. The price is that a signer which diverges in an idle group's last epoch finds out in the next rounds. It signs nothing meanwhile, since no quorum attests its head.

| way | verdict |
|---|---|
| Give way only once a peer says that it has the signer's milestone, as at the end of an era | On paper. Peers of 0.6.0 never say so, and a signer is most likely to diverge as the first to be upgraded. It also misses a request in the last epoch, which has no milestone yet. |
| Ignore the statuses of peers whose latest block is foreign | On paper. The status can come before that block. |
| Count dissent only in accepted blocks | Chosen. It deletes a condition. |

`TestANewerDiskKeepsItsDataWhenRestoredOnesRestAtItsLastEpoch` fails without it (`experiments/planted/old-dissent-in-statuses.patch`).
