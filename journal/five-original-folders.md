# Three checks could share only a liar with the deciding five

**Problem.** A salvage took three original folders for complete, since any three of seven include one of the five that stored a decision. But two signers may lie. That one checker could sign a handover without a refusal or a change of rules, and the successor would take it for whole. This was found by reading the bound against the fault model. [The first design](signed-checks.md) had accepted it, to spare salvages after a loss of three disks.

**Choice.** It takes absentees + liars + 1 originals: five of 5-of-7, three of 3-of-4. `TestNoLiarsCanHideADecisionFromEnoughChecks` holds six shapes of group to exactly that bound.

| option | verdict |
|---|---|
| Five for every salvage | A group with three dead disks could not be succeeded at all. |
| Five, or else in doubt | Chosen. A salvage in doubt already assumes that a decision may be missing, so it keeps its three originals or five of any kind. |
| Let the resume fall back to doubt when checks are too few | The kind of salvage is in the handover and the charter, and decides which treasuries begin paused and which ids are `ambiguous`. It can't change after the founding. |

**What followed.** Operators now learn more often, and only at the checks, that they should have given `--few-folders`. So `salvage` prints the number that it will take. And `move` demands the checks for every salvage. It had spared successors of one treasury, which could be founded anew on the same keys. That is abolished, so an early move would have put the funds into a group that can never be resumed.

A funded successor with a wrong handover, or with no folders, is salvaged in turn. `test/cli/lost-successor.txtar` goes through that before the first resume, and `salvage-of-many.txtar` after it, each up to the third group's first payment.

**Cost.** More salvages are in doubt, so on Bitcoin more unpaid ids are `ambiguous`.
