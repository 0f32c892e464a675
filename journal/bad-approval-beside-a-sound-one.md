# A bad approval was called unlisted

An independent tester of the API's guards got `key_not_listed` for an amount in quotes.

**Cause.** A malformed item loses its mark as an approval, and the plan prefers the sender's error.

**Fix.** The API answers a malformed item with its own error, as it did if all were malformed. The plan is unchanged.

**Cost.** None.

**Test.** `TestAnApproversBadItemGetsItsOwnErrorBesideASoundOne`.
