# A status with a receipt never said why a request waits

**Found by** an independent tester: `waiting` was empty in 40 of 40 results for a held and a pending request, in Python. A Go client that keeps receipts had the same gap.

**Cause.** No receipt covers that text, so a client blanks it. The second read, which has several signers agree on such fields, took only the fees and times.

**Fix.** It takes the text too, if the status is still the same.

**Test.** `TestAStatusWithItsReceiptSaysWhyTheRequestWaits`, and Python's `test_figures.py`.
