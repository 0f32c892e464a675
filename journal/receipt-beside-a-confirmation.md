# In format 1, a refusal lost its receipt beside a confirmation

**Found by** an independent tester who recorded clients' calls. With four signers in touch, an old refusal had a receipt when read alone, and none when read beside an old confirmation.

**Cause.** A call to the notary took the highest need among its records, which is five statements for a confirmation in format 1, and gave all or nothing.

**Fix.** `Prove` divides its records by need, and returns the proofs that it got. That also covers signers that are linked and don't answer. It costs nothing in format 2, where all need the same.

**Test.** `TestARefusalHasItsReceiptBesideAConfirmationThatNeedsMoreSigners`.
