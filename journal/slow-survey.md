# A damaged table makes a signer slow to start

**Found by** an independent check of the promises, on real processes. With two other signers down, 3, 4 and 8 flipped bits in one table of the index stopped payments for 14.5, 10.2 and 12.4 s on busy cores. With none it was 2.4 s. Nothing was lost.

**Cause.** A rebuild finds the end of each damaged stretch by bisecting keys of 96 bytes, in 768 probes, once to survey and once to merge. Each probe that lands in the bad block has Pebble search that block for the flipped bit.

**Not mended.** I had no time to try. The next block's key could come from the table's own index, or a read that has failed could fail again at once.

**Test.** `TestASurveyReadsABadBlockOnlyAFewTimes` is expected to fail.
