# Around the signature

**The problem.** Five one-core signers should pay 1.1 times as much as release 0.7.0 at full load, with a goal of 1.5. This entry covers all but the plan and the store.
