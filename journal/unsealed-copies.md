# Copied folders that went unnoticed

**Found by** a review of `seal.go`. A copy that was put back in place passed for the original if it had no seals, if a seal couldn't be read, or if the file system kept no times of birth and used an inode's number again.

**Fix.** Two missing seals mean a copy. The first seal is now durable before the superblock speaks of it, so no crash looks like that. A failed read is an error, except that a bad sector stays damage. The inode's generation stands in for a missing time of birth. Seals of 0.5.0 have none, and still fit.

**Cost.** On a file system with generations and no times of birth, going back to 0.5.0 makes the folder a copy.

**What remains.** A file system with neither has only inode numbers. Refusing it would stop sound signers at their upgrade. A copy from the last second before a crash that is put back in place also stays unseen. Closing that gap takes a new file and an fsync in each round, and was not tried.

**Tests.** `TestARestoredFolderKnowsThatItIsACopy`, `TestASealThatCannotBeReadIsNotTakenForSound` and `TestAGenerationTellsACopyWhereThereIsNoTimeOfBirth`. No signer was run on a file system without times of birth. `TestACopyFromJustBeforeACrashKnowsThatItIsOne` is expected to fail.
