# Funds were swept in a circle

**Found by** an independent tester of the operator's tools, at 36f56d3.

**How it showed.** A handed over to B, and B to a group with A's keys. A's signers still ran, as the runbook asks. In 20 s the funds went round 142 times, and fees took 139,802 satoshis.

**Cause.** A handover names only the last address, so nothing compared the successor with earlier groups.

**Fix.** `succession sweep` follows the sweeps on the ledger, from the successor's address on, and refuses if they lead to the closing group's predecessor. No answer from the ledger is a refusal too.

The proposed rule was to refuse any successor whose address has spent. That would strand the old group's funds for good if the successor had been resumed, and had paid someone, before the fifth vote. Checking only the charter's opening misses a charter made without `--ledger`.

The first fix also refused a path to the closing group itself. A tester of it tried new keys by sending a coin back, and couldn't sweep. An ancestor reaches the group only through its predecessor, so that rule is gone.

**Test.** `TestFundsAreNotSweptInACircle`. The tester's case passes on real processes.

**Cost.** In a group that is itself a successor, a vote to sweep needs the ledger.

**Left.** A group that closed without ever holding a coin leaves no trace on the ledger. Its keys are caught at the next succession, and not at later ones; that tester showed it on real processes, and `TestAnAncestorThatNeverSpentIsKnown` is expected to fail. The cure is a list of all ancestors in the handover and the charter. I didn't build it: it changes both formats, clients of 0.3.0 could not read such a charter, and it can't help a line that has already begun.
