# The faucet minted again under a used id

**Found by** an independent tester of the money's path, at 36f56d3.

**How it showed.** 50 coins and then 120 under one id left 120. One coin of 1,000 and then one of 9,000 printed "confirmed", and minted nothing.

**Cause.** An id named txids, fifty coins to each, and the node skipped known ones without comparing.

**Fix.** The call carries hashes of the id and of its whole content, and the node refuses other content. Comparing coins alone can't tell a longer list from the rest of an interrupted one, so that is used only for ids of earlier releases.

**Test.** `TestAnIDMintsOneContent`. `TestMintingTwiceMintsOnce` used to repeat an id with fewer coins, and now repeats it whole. The tester's case passes on real processes.

**Cost.** About 100 bytes on disk for each id.

## A smaller count under an id of 0.3.0

**Found by** an independent tester of the ledger's mends. The first 50 of 120 coins compared equal, and the call passed.

**Fix.** The node sees only txids, and can't tell where an id's coins end. The caller can: it now names the coin that a longer deposit would have next, and the node refuses if it has minted that. Four more cases of `TestAnIDMintsOneContent` show it, and it costs one look-up for a new id.

## A refused call spoiled an id of 0.3.0

**Found by** an independent tester of that fix. Release 0.3.0 had minted 60,000 coins. A call for 70,000 was refused in its second part, but had tied the first to its own count, so the true repeat was refused too.

**Fix.** A part that 0.3.0 has minted is compared each time, and never tied. One more case of `TestAnIDMintsOneContent` shows it.
