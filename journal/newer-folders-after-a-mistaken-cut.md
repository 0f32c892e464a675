# Newer folders count as copies after a mistaken cut

**Found by** an independent tester of backups. Five signers upgraded from older folders, put the newer ones back as told, and stayed at `restored`.

**Cause.** The mistaken cut wrote the `UPGRADED` marks, beside which any folder from before a cut becomes a copy for good.

**Open.** The remedy now says to delete the marks first. A fix would store the cut's base in the mark, and spare a folder that has planned beyond it.

**Test:** `TestNewerFoldersCanBePutBackAfterAnUpgradeFromOlderOnes`, an expected failure.
