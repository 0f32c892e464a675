# One open post stopped every treasury's webhooks

**Found by** an independent tester, before the code was released.

**How it showed.** A back end hung on a `screened.frozen` post in one treasury, and an approver released that coin. Another treasury's credit and confirmation then came 14 s late.

**Cause.** A credit must follow any open post about its deposit. It waited for that on the goroutine that reads the one stream of events.

**Fix.** The credit joins its treasury's queue at once, and a turn stops short of it until the post has ended. That treasury's later events still wait, since they keep their order.

Cancelling the open post was the other choice. The back end may already be handling it, and would then call the coin frozen after its credit.

**Test.** `TestACreditWaitsOnlyForAnOpenPostAboutItsOwnDeposit`.
