# The audit counted a payment as a sweep

**Found by** an independent tester of the books. A whole coin had been paid to the address to which the treasury was later retired.

**Cause.** A sweep was told by its shape alone.

**Fix.** Such an output is counted after the join. It is a payment if a request names it.

**Cost.** A byte for each transaction in the audit's temporary files.

**Tests.** `test/cli/payment-as-sweep.txtar`.
