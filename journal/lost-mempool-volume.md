# Twice the volume limit left after a crash of the ledger

**Found by** an independent tester of the plan, on real processes: 1.9 times the limit confirmed within 1.1 s.

**Cause.** The [earlier fix](volume-after-an-outage.md) dated an amount when its template was `submitted`. A ledger node that restarts loses its mempool, the status stays, and the window ran on without the payment.

**Fix.** Version 4 dates an amount when its templates are confirmed.

**Test.** `TestWhatAnOutageHeldBackCountsFromWhenItLeaves`, in its second case. Four tests of the window now use a ledger that confirms after four epochs, where it took 200 and held the payment after four. Their limits are unchanged.

**Cost.** An amount counts for longer by the time that its confirmation takes.
