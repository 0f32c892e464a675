# Funds were swept in a circle

**Found by** an independent tester of the operator's tools, at 36f56d3.

**How it showed.** A handed over to B, and B to a group with A's keys. A's signers still ran, as the runbook asks. In 20 s the funds went round 142 times, and fees took 139,802 satoshis.

**Cause.** A handover names only the last address, so nothing compared the successor with earlier groups.

**Fix.** `succession sweep` follows the sweeps on the ledger, from the successor's address on, and refuses if they lead to the closing group's predecessor. No answer from the ledger is a refusal too.

The proposed rule was to refuse any successor whose address has spent. That would strand the old group's funds for good if the successor had been resumed, and had paid someone, before the fifth vote. Checking only the charter's opening misses a charter made without `--ledger`.

The first fix also refused a path to the closing group itself. A tester of it tried new keys by sending a coin back, and couldn't sweep. An ancestor reaches the group only through its predecessor, so that rule is gone.

**Test.** `TestFundsAreNotSweptInACircle`. The tester's case passes on real processes.

**Cost.** In a group that is itself a successor, a vote to sweep needs the ledger.

## Past a group that never spent

A group that closed without ever holding a coin leaves no trace on the ledger, and that tester sent the funds round through one.

**Fix.** From version 4 of the plan on, a group stores its ancestors' addresses, and hands them on with its requesters' names. `charter create`, `init` and `succession sweep` refuse any of them, so the mistake now shows before a group is founded. A salvage hands them on too.

| option | verdict |
|---|---|
| A list in the charter | Clients of 0.3.0 could not read it, and the Python client would need it for the fingerprint. |
| A closed group doesn't sweep back what it sent | A deposit doesn't say where it came from. And the last group would still halt at the ancestor's first spend. |
| **A list in the handover's names** | Chosen: signers, the API and the digest already carry those as bytes. |

**Test.** `TestNoSuccessorHasAnAncestorsAddress`. Three earlier tests gave their third group the first one's address, and now give it a new key. The tester's script expected the refusal at the sweep; told to accept it at `charter create`, it passes, and still fails without the fix.

**Cost.** About 65 bytes for each ancestor. Release 0.3.0 refuses the handover of a successor that closed under version 4, and the next group must begin under that version.

## Past a successor that closed under version 3

Such a group did not hand on its predecessor. If that one also never spent, its address is in one place only: the successor's own charter.

**Fix.** `succession sweep` goes back through the charters that the directory lists. A circle needs the closed groups' signers to run, so a shared directory has them. `TestAnAncestorThatNeverSpentIsKnownFromTheDirectory`.

**Left.** Without that charter nothing can tell. The closing group's charter and handover have only hashes of it, the ledger has no trace, and the reused address looks like a new one. Nor do they show whether the predecessor was a first group. So refusing until every earlier charter is shown would stop each second succession, and strand its funds if one is lost, to save fees that a `pause` ends. `TestAnAncestorThatNeverSpentIsKnownFromVersion3` is expected to fail.
