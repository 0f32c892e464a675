# Health passed while the volume limit refused everything

**Found by** an independent tester of the operators' desk: 15 requests in a row were refused for good, and `health` exited with 0.

**Cause.** The check of the funds looked only at `spendable` and `insufficient_funds`.

**Fix.** `no-funds` also shows when the limit has no room for the smallest amount, or for any of the last ten requests, with a reason that says so. A new cause would have passed by the alerts and scripts that know this one. The window moves on while the group is idle, so each signer judges that by its own clock, with no round.

**Test.** `TestAVolumeLimitThatRefusesEverythingIsAStallUntilItsWindowMovesOn`.

The reason first ended with "until its window moves on". A later tester sent ten requests above the whole limit, for which that is false. It now ends with "until it has".
