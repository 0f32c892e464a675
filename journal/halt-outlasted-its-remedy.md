# A halt in an upgrade outlasted its remedy

**Found by** an independent tester of upgrades. Five operators put their newer folders back in turn, as told. The signers stayed `halted` until all were restarted.

**Cause.** A signer kept the first era that it had heard of for its whole run.

**Fix.** It forgets an era that lacks its epochs, once no peer that it hears is in another era. It never follows such an era, so that risks nothing.

**Test.** `TestAHaltOnAMistakenUpgradeEndsOnceTheNewerFoldersAreBack`.
