# A request was refused for funds after its top-up had confirmed

**Found by** an independent tester of the money's path, at 36f56d3, with no fault.

**How it showed.** One treasury paid another. A request that was sent as soon as that was `confirmed` got a final `insufficient_funds`, up to 15 times in 16.

**Cause.** The payee's deposit trails the payer's entry, by 50 to 200 ms on one node and by a whole outage between two. The signers asked for the head in that gap.

**Fix.** A refusal now rests on `Ledger.Settle`. The node delivers what its own outbox has for the address, has every other node of the directory do the same, and only then gives the head. Pings still use `Head`. No rule of the plan changed.

| option between two nodes | verdict |
|---|---|
| Confirm the payer only once the payee has the deposit | A node that is down would stop every later payment of the payer. |
| Leases, so that only a node that has missed some news asks | On paper only: a second protocol, resting on clocks |
| **Ask every node** | Chosen |

**Tests.** `TestARequestIsPaidFromATopUpThatHasJustConfirmed`, on real processes, failed 3 of 4 runs at 36f56d3. `TestASettledHeadCoversAConfirmedTopUp` and `TestAHeadIsNotSettledWhileAnotherNodeMayHoldAPayment` cover two nodes. The tester's case passes.

**Cost.** Each signer's check before a refusal makes one call to every other ledger node. While any of them is down, a request that lacks funds stays `undecided`. Requests that can be paid don't wait. Signers of 0.3.0 still ask the old way.
