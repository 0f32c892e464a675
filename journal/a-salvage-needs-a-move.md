# A salvaged group is ended by the ledger

**Problem.** A check ends an old signer with `ENDED` files. Five copies of the keys from before that have none. If no coin had moved, those signers started, and refused an id that the successor then paid. `TestASalvagedGroupWithNoCoinsStaysEndedWithoutItsMarks` showed it on real processes. [The earlier entry](ending-a-salvaged-group.md) proves that only the ledger can tell such signers, and turned the remedy down because an empty group, or one with too few keys, could never be succeeded.

**Choice.** A successor's first `resume`, `close`, `retire` and `treasury create` demand a confirmed move. Old signers halt on one already, so no signer's code changed. Each of the two objections has a way out. An empty group is paid a coin. A group with too few keys can't reach a quorum, so there each voter attests with `--keys-destroyed ADDRESS` that the missing keys are gone.

| question | options | choice |
|---|---|---|
| What counts as a move? | Any spend that the folders lack; any with a wallet's sequence; an untagged payment to a later group's home | The last. A theft halts the old signers too, but on the simulated ledger it looks like a payment of plan 3, and a wallet's spend may be from before the group's opening. A tagged payment or a sweep to the successor's address doesn't count, since the old group planned it and would not halt. |
| Which votes? | Only `resume`; all four | All four. A successor that closed without the move would pass the danger to a group that asks nothing. |
| Which groups? | The predecessor; every group in a row of salvages | The row. A successor can die before its first vote, and then nobody has looked at its own predecessor. The walk stops at a group that closed. It costs listing the earlier charters in the directory. |
| Is the word on destroyed keys a file? | A signed file from each; a flag on each vote | The flag. Each voter's command is the verifier in both designs, and it takes five votes. The flag names the address, so it can't excuse another group by accident. |
| Refuse the flag if five members have signed checks? | Yes; no | No. A key can be lost between its check and the move, and the successor could then never be resumed. |

**Cost.** One fee, and on Bitcoin the wait for its depth. A successor can no longer be closed before any coin has moved to it, so `TestAMovePassesOverASuccessorThatWasClosed` now passes a later deposit over it.

**Not covered.** A successor that release 0.5.0 or earlier founded has a charter that doesn't show whether its predecessor closed. Its first resume keeps the older guess.

**Tests.** `test/cli/unmoved.txtar` deletes the marks after the resume, and the old signers halt. `unpaid-resume.txtar` has the flag, `lost-successor.txtar` a row of two salvages, and `moves_test.go` the rules.
