# A late payment lacked its mark until the group had applied it

**Found by** reading, before the code was released. On Bitcoin, a group can meet a block from below a closure's height only after the wallet has closed. Until then a payment in that block had no record, so `ledger deposits` listed it as if it were credited.

**Cause.** The command took the lack of a record for a credit. That compared two moments: its own node's, and the group's. It was the [second wrong answer](small-wrong-answers-of-commands.md) of that search.

**Fix.** It asks the opposite question. On Bitcoin a group lists every deposit that it has credited or frozen, and it takes no further one once the wallet is closed. So a coin that those lists lack will never be credited, however far the group has got. The command no longer uses the records or plan 7's sums there. A coin that its node shows only after it has asked is `credit_unknown`.

Waiting for the group was weighed, and not built. Its height says that a block is buried, and not that it is applied. The simulated ledger keeps the records, since its oldest deposits are in no list.

**Cost.** Once it meets a deposit to a closed wallet, the command reads the whole list of deposits of each treasury that had one before the closure.

**Tests.** `TestALatePaymentJustBelowTheClosuresHeightIsMarkedAtOnce`, `TestOnBitcoinAnEarlierDepositGoesByWhatTheGroupHasTaken`, and on btcd `TestLeaversSpendAClosedWalletAndNobodyHalts`.
