# An operator's gateway was narrowed to one treasury

**Found by** an independent tester of the clients, in the fix that keeps a key's events from widening. A gateway of 0.5.0 had an operator's key, which one treasury listed as an approver. Once the signers were upgraded, it posted only that treasury's deposits, and its cursor passed the rest.

**Cause.** The signers narrowed an operator's key if any treasury had ever listed it, in any role. Only a requester's name is a reason to, since only that gives ids a meaning.

**Fix.** Scopes and listings both ask `Keys.EverNamed`.

**Test.** `TestAnOperatorsKeyThatOneTreasuryListsAsAReaderHearsOfAll`.
