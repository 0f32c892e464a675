# A request stayed held after the one ahead was cancelled

**Found by** an independent tester of the core. A waiting request had claimed the only large coin, so a reviewed one was held for its fees. The first was cancelled, and the second stayed held until an unrelated deposit came.

**Cause.** That line was looked at again after a ledger entry, or a change of the rules or the rate. A cancel is none of those.

**Fix.** Under plan 6 it is looked at whenever a request leaves the backlog without a template, by a cancel or a hold.

**Test.** `TestACancelFreesItsCoinsForARequestThatIsHeldForFees`.
