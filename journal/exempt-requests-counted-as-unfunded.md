# Health counted requests as unfunded that lacked only volume

**Found by** a reviewer.

**How it showed.** Twelve exempt requests were held because the volume limit had no room for their fees. The funds covered eleven, and all twelve counted as held for a lack of funds. From ten on, `health` tells the operators to deposit.

**Cause.** The exempt line has both kinds of request, and counted whole once its sum was above the funds.

**Fix.** It counts the fewest requests that the funds can't cover, from the line's sum and its largest amount. An exact count would read every record after each epoch.

**Test.** `TestExemptRequestsThatLackOnlyVolumeAreNotCountedAsShortOfFunds`.
