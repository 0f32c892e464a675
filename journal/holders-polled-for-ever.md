# Every group asked the ledger for its holder every 15 s

**Found by** a review of the fix for [a restored ledger](a-running-quorum-holds-an-address.md). The same loop kept the text of every error that it had logged.

**Cause.** The signer had no other sign of a restore.

**Fix.** A restored node has restarted, so it must answer each feed again. A holder now asks only after its host has opened a feed there. It remembers only the last error of its look, and of its claim.

**Cost.** The count is the host's, so one group that keeps reopening its feed makes all ask as before. A group that loses its address while its feed lasts logs no warning of that.

**Test.** `TestAHolderAsksNothingWhileItsFeedLasts`.

## The stranger's claim, again

I found no new way that is safe. A founding by 0.5.0 and a stranger send the same bytes. Letting such a note expire, or yield while no signer follows the feed, would let a second charter in beside a group of 0.5.0 that is only stopped. The stranger could follow the feed too.
