# A new group took a treasury's name

**Found by** an independent tester of the operator's tools. The group `eu` had a treasury 1. `fleet place` accepted a group named `eu.1`, and the same `withdraw --treasury eu.1 --id order-17` was paid again.

**Cause.** `Directory.Resolve` preferred a group's own name, in silence. The fleet refused the clash only for packed treasuries.

**Fix.** `Resolve` refuses a name with both meanings, and gives both addresses. That covers directories that are written by hand. `fleet place` refuses to add either of two such groups. Refusing the whole directory would have stopped the signers of a fleet that has both already.

**Tests.** `TestANameThatMeansTwoTreasuriesMeansNeither` and `TestNoGroupTakesTheNameOfAnothersTreasury`.
