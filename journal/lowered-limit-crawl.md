# A backlog over a lowered limit was paid one at a time

**Found by** an independent tester of the plan, on real processes: 150 requests on one coin took 33.5 s, against 1.4 s.

**Cause.** Requests that were admitted before a limit is lowered are paid beyond it. But a fan-out needed headroom under the limit, and there was none.

**Fix.** Under version 4, a backlog that is already beyond the limit may have its fan-outs. Nothing new is admitted meanwhile.

**Test.** `TestABacklogOverALoweredLimitIsPaidAsQuickly`.

**Cost.** Those fan-outs' fees leave beyond the new limit too.

The test for "already beyond" was [wrong](fan-outs-over-the-limit.md) at first.
