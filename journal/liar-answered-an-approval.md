# One signer could answer an approval

Found by an independent tester of the clients. An approver that was also a requester was told `refused` of a request that was then paid. The signer showed the true receipt of the approver's own request with that id.

**Cause.** Both clients took a receipt as proof if it bore the caller's name. An approval is about another name. Go's `Itemize` made the same mistake, and looked such a result up under the caller's name.

**Fix.** An approval's receipt must bear the approved requester's name. `Itemize` asks under each result's own requester, and takes figures only from the same request number. The tests are `TestAnApproversOwnRequestDoesNotPassForTheApprovedOne` and `test_the_approvers_own_receipt_is_no_answer`. It costs one look-up for each other requester among the results.
