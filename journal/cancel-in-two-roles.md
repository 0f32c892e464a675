# A cancel that was only a vote

**Found by** an independent tester of the books.

**How it showed.** A treasurer's folder had `requester.pem` and `voter.key`. `withdraw` took the first. `cancel` took the second, printed "1 of 5 approvals" and exited with 0. The request was paid after its delay.

**Cause.** `cancel` looked for an operator's key first. It also made a vote of every cancel by an operator's key that the policy lists as a requester.

**Fix.** With the arguments that would withdraw, `cancel` is the requester's, and takes effect at once. With both roles at hand, only a flag of votes makes it one. A vote that lacks its quorum now says that nothing is cancelled yet.

Asking for `--key` would not have helped the key with two roles. A vote still exits with 0, as every vote does: operators' scripts stop at the first failure.

**Cost.** An operator whose folder also has a requester's key must add `--requester` to vote. An operator's cancel makes one more read.

**Test.** `test/cli/cancel-in-two-roles.txtar`.
