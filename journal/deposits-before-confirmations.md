# A neighbour's deposits still delay confirmations

It is a known issue, and **is not mended**.

**The idea** was to apply an entry's spends at once, and shelve its deposits later from a stored queue. The most that could gain is what free deposits would, so I first took away the plan's budget for them.

**A wrong result.** `TestANeighboursDepositsDelayNoConfirmation` then passed. But it put 200,000 deposits in one block, and a valid block reports at most 16,000. With that limit, which the test now has, it fails with or without the budget of 16,384.

**So the wait is in the order,** where reports travel by position. A fix must report and apply later entries first. Receipts of confirmations, the signers' marks and the check before a refusal all rest on one position before which everything is applied. Each would need a second. That was not built.
