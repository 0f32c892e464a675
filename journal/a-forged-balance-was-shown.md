# A signer showed a forged balance while it searched

**Found by** its author, who [left it open](a-forged-deposit-halts.md). A signer whose search for forged deposits took over a second, or whose node was down, answered reads with the forged balance.

**Cause.** A signer answers with what it has once its ledger has been out of reach for a second, and the search counted as that.

**Fix.** A signer that has yet to search is treated like one that had halted: it answers no read until it has vetted a stream.

**Cost.** Only for groups on Bitcoin that release 0.5.0 founded, until each folder has passed once.

**Test.** `TestNoSignerShowsABalanceThatMayBeForged`.
