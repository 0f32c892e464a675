# A full batch never got its turn

An independent tester of the API's guards saw a batch of 1,000 time out beside two treasuries' single calls.

**Cause.** It fits only an empty block. Its treasury's other lane was served instead, which sent the treasury to the back.

**Fix.** A treasury keeps its place if the lane whose turn it is finds no space. Starting each block with the oldest lane was rejected: a treasury with many requesters would get as many turns.

**Cost.** The others miss that one block.

**Test.** `TestAFullBatchGetsItsTurnAmongTheSinglesOfSeveralTreasuries`.
