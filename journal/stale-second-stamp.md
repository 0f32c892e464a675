# The mark's second stamp goes stale under 0.3.0

**Open.** Found by an independent tester of the store's mends, in 3 of 3 runs at dcf202e. It has no test yet, and no fix was tried.

1. Three signers run this release, and go back to 0.3.0.
2. With two others, they acknowledge ten requests, whose payments are late on their way to the ledger.
3. Each of the three has the first 4 KiB of `blocks/SYNCED` and the tail of its log zeroed, and is upgraded again.
4. They become ready with the two that were absent. All ten ids are `unknown`, and sending them again pays each twice.

It passes without the damage, without going back, or with only the mark damaged.

**Cause, by reading.** The mark now has a second stamp in another sector. 0.3.0 writes only the first. Once that is lost, `readMark` and `walkSegment` trust the stale one, so the zeroed tail passes for the end of the log. `keyGuarded` may go stale in the same way.

The simplest mend on paper is a format that 0.3.0 refuses to open.
