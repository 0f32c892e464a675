# A closed wallet's move had no payer

**Found by** an independent tester, on the simulated ledger. A late move took an uncleared deposit from a closed wallet, and said that the successor would freeze it. It arrived spendable, and paid a withdrawal with no release. On Bitcoin it was frozen.

**Cause.** A treasury that has dropped `screen_deposits` still freezes what its predecessor's keys pay. The simulated ledger named no payer for a spend of closed wallets.

**Fix.** It names the group, and no treasury, so the group itself still takes no such coin for its own.

**Test.** `TestASuccessorKnowsWhoseClosedWalletPaidIt`.
