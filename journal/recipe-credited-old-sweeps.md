# The manual's recipe credited old sweeps again

Found while listing the manual's promises. Webhooks start at the first event, and the recipe skipped only the origin `predecessor`. A sweep from before release 0.5.0 says `outside`, since no origin was recorded then.

**Fix.** Signers can't recover that origin. But there were no deposit addresses then, so each such sweep paid the group's own address. The recipe now credits only deposits to a customer's stored address, as the example always did. `TestTheExampleHeedsOnlyItsOwnRequestsAndItsCustomersDeposits` posts such a sweep. No program changed, and it costs nothing.
