# A signer halts on a forged deposit

**Problem.** A deposit that was [forged under 0.5.0](lookalikes-and-old-groups.md) stayed in the balance after the upgrade, and froze any payment that picked it. Only `audit` showed it, so a group whose operators skipped that step went on with a wrong balance.

**Choice.** The signer runs the audit's comparison itself, and halts. The remedy was a salvage already, so this only stops the group from answering wrongly until then. A halted group can't be audited, so `succession salvage` now lists the forged deposits too.

| where | verdict |
|---|---|
| In the follower's vetting | It would have to page through deposits across turns, with recalls from the archive, in the core of every group, for a fault of one release. |
| Beside the running signer, after it is ready | It would sign, and admit requests, in the meantime. |
| Before the stream is opened | With a node that lags or has forked, the search would wait in silence, where the stream says what is wrong. |
| On the stream's first update, before the replica gets it | Chosen. The node has by then shown that it has the group's position, and the replica counts as not having vetted the ledger. |

The search reads the whole feed, and then the deposits of each treasury that was ever sent a lookalike. Anyone can send one, so that must not be the price of every start. Groups that were founded on plan 6 skip it. The others store a fact once it has passed under plan 6 or later, where no signer of 0.5.0 can add a forgery. I didn't time it on a large group.

**What is left.** Like any signer that has yet to vet the ledger, one whose search takes over a second answers reads meanwhile. If the deposits' pages are archived and out of reach, it waits for them.

**Tests.** `TestASalvageFreesWhatAForgedCoinFroze` now demands the halt at two starts, and `TestALookalikeThatWasNotCountedHaltsNobody` the opposite case. The latter replaces `TestLookalikesStopNoRollingUpgrade`, which demanded that a group with forged coins stay healthy.
