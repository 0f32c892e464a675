# Small late deposits stayed for good

**Found by** an independent tester of the core. It is the second bug in [the bound on sweeps](rounds-of-sweeps.md), after [the seventeenth large deposit](the-seventeenth-late-deposit.md).

**How it showed.** After 16 deposits of about 100,000 satoshis, a retired treasury kept the next until another came, or the operators voted again.

**Cause.** The bound took every run of like sums for one sum that comes back.

**What can be told apart.** A sum that comes back is never more than the last sweep sent, so it shrinks each time. Independent deposits almost never do that 16 times in a row. But a wallet that tops the treasury up after each sweep gives exactly the entries that customers with one price would. So no rule sweeps any number of those at once and also bounds what such a wallet loses.

| option | verdict |
|---|---|
| Sweep at once whatever has not shrunk | A wallet that tops up then pays a fee for every trip to the ledger, without end. |
| Let money that is provably new pay for rounds | The same. And after a large first sweep, no small deposit is provably new. |
| Double the wait with each round | After 15 more rounds a deposit waits for weeks, which is the old bug. |
| **Stop for good only at 16 shrinking rounds in a row, and otherwise sweep once a day** | Built. The others were only reasoned through. |

**Cost.** Past a vote's free rounds, a deposit waits up to a day. A wallet that tops up costs one sweep a day, where it was stopped for good.

**Tests.** `TestAnyNumberOfLateDepositsIsSwept` asked for each sweep at once, which the above rules out. It now demands each within a day and no sooner, with no vote or other input, for equal, falling and random amounts. `TestFundsThatComeBackAreSweptOnlySoOften` checks that a circle is still stopped a day later.
