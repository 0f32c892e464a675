# The command of 0.2.0 resumed, and paid a removed key

**Found by** an independent tester of the operator's tools. With six signers upgraded and one holding the plan at version 2, five votes of 0.2.0's `resume` paid a stolen key's request.

**Cause.** The only guard was in the new command line.

**Fix.** There are two guards, both in the signers.

1. A signer puts no such vote in its block, and answers `forbidden`, at which the old command stops. A vote for a version of the rules that the signer has yet to reach waits until it can be judged.
2. That alone leaves the old signers' own blocks, which must stay valid. So once a quorum's blocks say that they know version 4, the plan itself holds the request at the resume, and ends the wait for the others. No history of an earlier release has such blocks, so none derives anything else.

The earlier signers then derive another outcome, find the quorum against them, and set their data aside. That is safe: a quorum with f liars has q−f honest upgraded members, so at most n−q+f can vote the old way, and that is less than q.

## With fewer than five upgraded

| upgraded | why nothing can stop it |
|---|---|
| 0 to 2 | The others are a quorum, and have five keys. No code of this release is asked. |
| 3 or 4 | They can't commit another outcome, and three old signers with two liars could commit the old one. They could only refuse to go on. But the resume is already in the order, and signers that are upgraded later must derive it alike, so the group would be split for good, or else strand a committed template and all that spends its change. |

The first guard still applies there, and its message reaches any operator whose vote meets an upgraded signer. Calling the old signer's block invalid was rejected, since it splits the order itself.

**Tests.** `TestAResumeUnderRules2PaysNoRemovedKeyOnceAQuorumIsUpgraded`, and three in `test/upgrade/theft_test.go` with the real 0.2.0. The one with four upgraded is expected to fail. They replace a test in which upgraded signers took the old command's votes.

**Cost.** Version 2 recorded no keys, so a requester that ever lost a key counts as removed. If one of its requests waits in a pause, the resume needs the upgrade finished, or the key listed again. If the second guard acts, up to two old signers must copy the state after their upgrade.

Since then, three or four upgraded signers [stop the order](wait-for-the-upgrade.md) before the resume is in it.
