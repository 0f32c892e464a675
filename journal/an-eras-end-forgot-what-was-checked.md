# An era's end forgot what the process had checked

**Found by** an independent tester. Seven signers were paying, and three of their backups had lapsed. After one of the other four was replaced, none was ready until a store came back.

**Cause.** A new era opens the folder as a start does, and a signer that can't read its backup at a start is no witness.

**Fix.** A signer that was level with intact peers tells the next era of the same process so. A disk that had gone back to the era before could not have got level there: a quorum had left it.

**Tests.** `TestASeatChangesThoughThreeOthersBackupsAreOutOfReach`, and on real processes `TestAnEraEndsThoughThreeBackupsHaveLapsed`.
