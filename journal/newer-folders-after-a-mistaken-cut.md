# Newer folders counted as copies after a mistaken cut

**Found by** an independent tester of backups. Five signers upgraded from older folders, put the newer ones back as told, and stayed at `restored`. A rehearsal with the same key files did the same.

**Cause.** The mistaken cut wrote the `UPGRADED` marks, beside which any folder from before a cut became a copy for good.

**Fix.** The mark holds the last epoch before its cut, and a folder that goes beyond that is an original. Any other is a copy only while a mark exists, and `health` says which files to delete. After a rehearsal nothing else can help: the true folders are then exactly those from before a cut.

Refusing to start would be as safe. But one signer on an old folder could then no longer catch up from its peers.

**Cost.** None.

**Tests.** `TestNewerFoldersCanBePutBackAfterAnUpgradeFromOlderOnes`, and the end of `TestFoldersFromBeforeTheCutFoundNoSecondHistory`.
