# An approval that was called void released a payment

Found in a review of the design. `approve` of a request that had not come said "nothing was approved", with exit code 1. A frozen signer held a copy, ordered it after the request came, and the request was paid.

**Cause.** A signed batch never expires. Three answers to an approval depended on the group's state, recorded nothing, and were final: no such request, the key is no approver's, and the key is that requester's. Every other final answer to a signed item rests on a record, or on the item's own text.

**Fix.**

- The API turns each final error of a well-formed approval into `unknown_request` or `key_not_listed`, which are not final. It does that outside the plan, so every version of the plan answers alike.
- Both clients look the request up first, and sign nothing if it is absent. That `not_found` is final and true. Go also checks the key's own name, and the command checks the policy.
- Once they have signed, both clients apply the API's rule themselves. Go also stops taking a refusal of the whole call as final for a cancel or an approval.

**Not chosen.** Keeping the old codes with `final: false`. Go clients decide by the code, so those of 0.5.0 would have gone on calling it final.

**Tests.** `TestAnApprovalThatMayYetCountHasNoFinalAnswer`, `TestNoApprovalIsSignedBeforeItsRequestHasCome`, `TestASignedDecisionThatRecordsNothingIsNeverFinal` and `test_none_is_signed_before_its_request_has_come`.

**Cost.** An approval takes one more read of the group.
