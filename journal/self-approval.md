# A requester approved its own request

**Found by** an independent tester of the books.

**How it showed.** Ann was listed as a requester and as an approver. After her requester's key was rotated, her old key approved her own request, which was paid.

**Cause.** The plan compared keys, though a requester is a name.

**Fix.** Under plan 6 an approval is refused if the approver has the requester's name, or if its key is or ever was that requester's. Approvals that were given already are counted by the same rule.

**Cost.** An approver and a requester with one name count as one party. One person with two names and two keys can't be told from two.

**Test.** `TestNoRequesterApprovesItselfWithAnotherKey`.
