# A removed key read at a signer that trailed

**Found by** an independent tester of the API. A key was replaced while one signer was down. As that signer started, the old key read statuses, the list and the balance, with a withdrawal that the new key had made after the removal. With an empty folder it read health too.

**Cause.** The API believed a yes from the signer's published policy, and asked the group only about a no. The read then waited until the signer was level, and was answered from the new state. Nothing looked at the key again. A signer with no state published the charter's founding policy.

**Twins.** Every read, and a look-up with `wait`. Streams did look again at each flush, but the loop fed them before it published the policy, so one run could slip through.

**Fix.** The loop publishes the policy before anything that it has read leaves it. The API then checks the key again before it writes an answer. That needs no change to any read. A signer that began empty publishes no policy until it is level.

The proposed fix was to publish nothing until any signer has been ready once. Then four restarted signers could not tell a requester that they lack a quorum, and health needs none. So a signer with its own disk goes by that disk for `health` and `requester`.

**A wrong first try** checked those two again as well. They read nothing of the state, and a test of the barriers showed the needless second barrier.

**A bug of the fix,** found by its tester: a key that is both an operator's and a requester's was taken for the operator alone at an empty signer, and its list held everyone's requests. An operator now gets `recovering` there too, for all but health.

**Cost.** A requester gets `recovering` from a signer with an empty disk for every call, health included, until it is level.

**Tests.** `TestAKeyIsCheckedAgainstTheStateThatAnswers`, `TestASignerWithAnEmptyDiskListsNoKeyUntilItIsLevel`.
