# An original folder that had missed a vote could not check a handover

**Found by** a tester of the salvage.

**How it showed.** A folder from before a new treasury or a change of rules refused the honest handover. With fewer than five newer originals, the salvage had to be in doubt.

**Cause.** A folder can't tell rules that are newer than its own from older or forged ones.

**Fix.** Each signed check states its folder's last epoch. A folder whose only objection is to the rules agrees once three original folders with later epochs have. One of those is honest, so the group did go on to those rules. Every decision is on three of any five originals, so there are enough. The newest honest folder can't be overruled, since only two liars can claim to be newer. Such a check is marked, and a move doesn't go by that folder's policies.

| option | verdict |
|---|---|
| A check lists the treasuries that it can't confirm, and those begin paused | On paper. The charter is fixed before the checks are read. And a newer folder could no longer refuse a stale handover before a successor is founded on it. |
| The handover has each treasury's version | On paper. A forger writes any version, so it takes other checks all the same. |

**Cost.** The newer operators check first. Release 0.7.0 can't read the new checks.

**Tests.** `TestOriginalsFromBeforeAndAfterAResumeAndACreationAgreeOnAHandover` and `older-original.txtar`. As an expected failure the first had asked that one folder agree with no other's word, which would also pass a forged treasury.
