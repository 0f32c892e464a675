# Both clients took a field from one signer

**Found by** two testers, each with one lying signer.

**How it showed.** Python's events passed on a forged rejection. The Go client passed on `adopted` from the one signer that gave a receipt.

**Cause.** Each client listed by hand the fields to compare or to clear, so a new field was trusted by default.

**Fix.** Python compares every field of an event, which also covers `undated`. Go builds a proved result from the fields that a receipt covers, and drops all else. `adopted` is now vouched for as the fee is. `quorate receipt` no longer prints it.

**Tests.** `test_one_signer_can_change_no_field_of_an_event`, `TestAProvedResultKeepsOnlyWhatItsReceiptCovers` and `TestAdoptedTakesEnoughSigners`.
