# A moved group was ready before its pause

**Found by** the simulation, with seed 700004970105.

**Cause.** After `quorate moved`, each signer votes to pause in its first blocks, and was ready once one of those was ordered. Here a vote to cancel from before the move took effect first, in epoch 37, and voided them. The signers voted again, but took calls until the pause came in epoch 43.

**An attempt, which was undone.** In eee1bf8a a signer took no call while its blocks still carried that vote, and asked for rounds until they didn't. The seed passed. I had assumed that a vote which has counted is no longer wanted. But each has a new date, so only the pause itself ends them.

A tester of the change then had one operator say `moved`, and the group go on from its originals instead. That signer never became ready, and the idle group used two cores, in five runs of five. That is worse than six epochs without a pause.

**Not tried:** one date for all of a signer's votes, so that it can tell when one has counted.

**Test.** `TestAMovedGroupIsPausedBeforeItIsReadyThoughAChangeWasUnderWay` is expected to fail. It plays that seed, so a change to the messages can make it miss the case.
