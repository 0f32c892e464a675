# A moved group was ready before its pause

**Found by** the simulation, with seed 700004970105.

**Cause.** After `quorate moved`, each signer votes to pause in its first blocks, and was ready once one of those was ordered. Here a vote to cancel from before the move took effect first, in epoch 37, and voided them. The signers voted again, but took calls until the pause came in epoch 43.

**Fix.** A signer takes no call while its blocks still carry that vote, and asks for rounds until they don't. A vote to pause always counts once it is ordered under the present rules, so that ends.

**Cost.** A moved group is ready about a round later.

**Test.** `TestAMovedGroupIsPausedBeforeItIsReadyThoughAChangeWasUnderWay`. It plays that seed, so a change to the messages can make it miss the case.
