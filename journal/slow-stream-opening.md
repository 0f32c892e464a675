# Go's Events delivered nothing on slow links

**Found by** an independent tester of the clients. A new client that resumed from a cursor, 160 ms from every signer, opened 175 streams in 20 s, and gave no event and no error.

**Cause.** The first line had the usual patience plus a quiet spell, 340 ms while no signer was measured. Connecting and the signer's ordered read took longer. Giving up measured nothing, so the allowance never grew.

**Fix.** The client remembers how long a stream took to open, and allows twice as long after one that didn't. Giving every first line a whole call's 12 s was simpler, but a frozen signer would then hold up all confirmations for that long.

**Test.** `TestEventsBeginHoweverLongAStreamTakesToOpen`.
