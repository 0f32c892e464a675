# Chains that a reorganisation joined got no child

**Found by** an independent tester of the Bitcoin adapter. Fifteen chained payments were mined, fifteen more chained on them, and the block was replaced. Fees rose, and all waited.

**Cause.** A cluster keeps three of its 25 places for children. The joined payments filled those.

**Fix,** in plan 6. Such a cluster still takes its three children, within the limit on vbytes. Without a reorganisation the rule changes nothing. [An earlier attempt](no-child-from-small-coins.md) allowed one only to the root, which may have no output left.

| chains | blocks until all were mined, in the simulation |
|---|---|
| 15 + 15, 22 + 22, 21 + 3 and 3 + 21 | 2 to 5 |

**Cost.** A node that allows only 25 transactions refuses such a child until its parents are mined. The payments then wait as before, and the child's fee is wasted, within the budget. The simulated nodes allow 64, and btcd has no limit. Core was not run.

**Tests.** `TestChainsThatAReorganisationJoinsGetAChild`. `TestASecondRiseOfFeesBringsASecondChild` shows a child's child with real processes. A new line of children after an eviction is still tested only in the simulation, since btcd has no floor and no packages.

## Too many children, from reports that disagree

In about one seed of four, two joined chains of 22 got 23 children at once, which passed the 64 that nodes take. The group's tip rises when three nodes report it, but a template counts as mined while any three reports have it, old ones included. In between, the plan took the first chain for mined, and each payment that hung from it for an overdue cluster of its own.

Plan 7 gives no child to a template whose parent counts as mined and is also overdue by the nodes at the tip. The next reports settle that. `TestChildrenKeepJoinedChainsWithinTheNodesLimit` now passes in all 24 seeds. Dropping such a parent from the mined ones would also have done, but would change which coins payments may take.
