# `fleet place` and `charter create` guessed

**Found by** a reviewer, from the code.

**How it could show.** `fleet place` believed the `pack_from` of a group that was new to the fleet, so a name could lead to a treasury that somebody else used. On regtest, `charter create --handover` took the simulated ledger for granted, and so could spend a set of keys on a successor that no sweep reaches.

**Fix.** `place` gives out no number of such a group unless it is named with `--unfounded`. `charter create` demands the kind of ledger unless a directory at hand lists the predecessor.

**Tests.** `TestAGroupThatIsNewToTheFleetIsAskedForItsCountToo`, and `test/cli/succession.txtar`.
