# An operator's key that the policy also lists saw only its own requests

Found by an independent tester of the clients. `list` left the others' requests out in silence, and `audit` asked for an operator's key. By the code, `events`, `succession export` and the list that `resume` shows had the same fault.

**Cause.** A read that names no requester is about the key's own requests if it has any, and there was no way to ask for all.

**Fix.** `requester=*` asks for all, and those five commands send it when the policy lists the operator's key. The test is test/cli/two-roles.txtar.

An independent tester of that fix found `succession sweep` left out, and an empty list with exit 0 at signers of 0.3.0. The sweep now sends `*` too, and an empty answer is checked against the first request (`TestAnEarlierSignersEmptyListIsNoAnswer`).

**Not chosen.** Making all the default for such a key: a requester's program could then take another's id for its own. Refusing such a policy, as the finder proposed: it would stop groups that work, and mend none that exists.

**Cost.** Those commands make one more read with an operator's key. A signer of 0.3.0 takes `*` for a name with no requests, so those commands fail with such a key until most signers are upgraded.
