# Long policies filled the memory

**Found by** an independent tester of the plan. 6,000 treasuries that each denied the same 1,000 addresses took a signer past 1 GiB.

**Cause.** Each loaded treasury had its own copy of each list and of its index, and the cache counted only treasuries.

**Fix.** Treasuries share equal lists, even where the rest of their policies differs. The cache also drops idle treasuries once its different lists have 524,288 addresses. Nothing stored changes.

**Cost.** A group with more different addresses than that reads a policy again when its treasury is next used. Treasuries that the last eight epochs woke stay in memory, whatever they hold.

**Tests.** `TestTenThousandTreasuriesWithOneLongPolicyFitInMemory` and `TestLongPoliciesThatAllDifferFitInMemory`.
