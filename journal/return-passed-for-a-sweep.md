# A returned or recovered coin passed for a predecessor's sweep

**Found by** three testers, on real processes, with both ledgers.

**How it showed.** A closed group sent a frozen coin back to the customer's new address at the successor. The successor took it with no approver, and gave it the origin `predecessor`, which back ends skip. So the coin escaped screening, and the customer was never credited. A payment that five holders recovered from a closed wallet got the same origin. A miner got past screening by copying the witness script and the sequence of a public sweep.

**Cause.** The ledger says whose keys spent the inputs, and the plan took that for whose money it was. A return bore a sweep's mark, and twelve places each read the marks in their own way.

**Fix,** in plan 8. `ledger.OriginOf` says whose money a deposit is: a predecessor's only at a home, and never if it is a return. The plan, `unconfirmed`, `ledger deposits` and a salvage all ask it. Returns have their own mark, `tag.KindOf` is the one reader of marks, and screening freezes whatever isn't the treasury's own. A coin that plan 7 froze gets its origin anew at the release. [The choices](what-a-transaction-is.md) have their own entry.

**Tests.** `TestADepositsOriginAndWhetherItIsFrozen` has nine kinds of deposit under plans 7 and 8. `TestEachKindOfTemplateShowsWhatItIs` goes through every kind of template, and fails for a new kind that it doesn't make.
