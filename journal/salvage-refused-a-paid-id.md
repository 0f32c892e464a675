# A salvage called a paid id refused

**Found by** an independent tester of upgrades, succession and salvage.

**How it showed.** A restored group refused the retry of an id that it had paid and forgotten. All checks passed, and the successor said `refused` for ever, though the ledger had the payment under that id's tag.

**Cause.** Only cancels and expiries were held against the ledger. But a restored group can refuse for any reason.

**Fix.** The tags are tried on every refusal. One that they don't settle becomes `ambiguous` if a payment with no id may be its own. That includes an id that was barred as unknown, and one that the records show with another address or amount. The writer and the checker share the one function.

**Cost.** A true refusal becomes `ambiguous` if it fits an unassigned payment that has no tag, or that shared its transaction. It reads `received` once that is assigned to another. All refusals are in memory during a salvage.

**Test.** `TestNoRefusalStandsAgainstItsOwnPayment`.
