# A salvage wrote a handover that nothing could read

**Found by** an independent tester of the operator's tools. Operators paid 600 requests by hand in one transaction, and salvaged with `--by-hand`. That exited with 0, but `charter create --handover` and `succession check` refused the file: "500 is above the limit of 499".

**Cause.** The reader bounded a vout by the most requests that a group pays at once, which doesn't bind a wallet. The writer had no bound.

**Fix.** Both stop at 65,535, which is what a successor's records hold. No transaction of 400,000 bytes has so many outputs. Answers, receipts and both clients already take 32 bits. A successor on real signers then gave all 600 vouts after a restart.

**Test.** `TestAVoutIsRefusedOrReadBack`. **Cost.** Release 0.3.0 still can't read such a file.
