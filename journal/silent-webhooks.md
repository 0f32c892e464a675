# Two of three kinds of webhook failed unseen, came late, or never came

**Found by** three testers.

**How it showed.**

- After 20 failed posts of `screened.frozen`, health answered 200 and no post counted as failed.
- `unconfirmed.frozen` came after the deposit's credit, so a back end showed credited money as under review for good.
- A treasury that came to list the gateway's key got no `screened.frozen` until the group had some other event.
- A parked webhook was tried each second, whatever `Retry-After` said.

**Cause.** The polled webhooks posted by themselves, beside the path of the events. Their pass was skipped while the cursor stood still, which a change of policy doesn't move.

**Fix.** All kinds now leave through one function, and report to one table that health, the metrics and the log read. Once the stream has brought a deposit's credit, no notice about that deposit begins, and the credit waits for one that is open. A pass also runs when the key's listings change.

One queue for all kinds would have given the order for nothing. But a back end that rejects a notice, or takes 200 ms for each of 5,000, would then hold up every credit. So only posts about the same deposit exclude each other. That can delay credits by one post's timeout.

**Tests.** `delivery_test.go`.
