# A late payment in a retired treasury kept the successor paused for good

**Found by** a tester, on btcd.

**How it showed.** A treasury was retired while a payment of its own waited for a block. The group was salvaged, and the payment was mined after the successor was founded. `resume` and `close` demanded that it be assigned, and `assign` refused.

**Cause.** A treasury's rules took "closed" for "the handover is final". But a retired treasury is closed in a group that is not.

**Fix.** Under plan 8 only the group's close ends assignments. A successor that is stuck so gets out by upgrading.

**Test.** `TestALatePaymentOfARetiredTreasuryCanBeAssigned`, under both plans.
