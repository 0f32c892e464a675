# Python signed an approval of its own request

**Found by** an independent tester of the clients. It raised `UnknownOutcome`, where Go says `forbidden`.

**Cause.** Only the signers checked the name, and their refusal of a signed approval is not final.

**Fix.** The client compares its name first.

**Cost.** One read of the name for each client.

**Tests.** `test_none_is_signed_for_the_approvers_own_request`.
