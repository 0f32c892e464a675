# What a stricter salvage stranded

**Problem.** Someone who followed the manual with real processes, across an upgrade from 0.6.0, reached four places with no way on. A reading of the code found a fifth, where a salvage believed too much.

## Late deposits after a salvage with three or four originals

[Five checks](five-original-folders.md) were demanded for every move. A salvage that 0.6.0 had finished with fewer could never move another deposit, and the advice was to found a second successor. A move asks for checks only so that funds don't make a bad handover final. Once it is final, that reason is gone.

| what lets a move take fewer checks | verdict |
|---|---|
| The successor began under plan 6 | It would also fund a successor that can still be given up, and can't be resumed. |
| The successor has any coin | A stranger's dust, or an operator's test coin, would switch the guard off. |
| A confirmed move to it, or a tagged payment by it | Chosen. Each takes five keys. The second covers an old group that had no coin to move. |

Such a move takes the checks of a salvage in doubt. Five of any kind are enough there, and five operators must sign the move anyway. The checks must still be current, so a late payment still comes to light.

The first resume keeps asking for five originals, also if 0.6.0 moved the funds. With fewer, a liar can hide a decision, and the successor would take its handover for whole. That successor is salvaged in turn with `--few-folders`, and the error now says so. `test/cli/few-originals.txtar` goes that way up to the third group's first payment.

## Destroyed keys, with coins and an unpaid id

`--keys-destroyed` waived the move, and the next check still said "move the funds first". That check is right to object: a payment that was signed before the keys were lost stays valid for ever, so the id must never be called unpaid.

My first thought was a new mark in the handover for such ids. It exists already. `Charter.Unproven` makes an inherited id `ambiguous`, and covers all of them after a salvage in doubt on Bitcoin, which is what four keys lead to. So the flag is taken where it covers them all. Any other successor is salvaged in turn, which sets that mark, since it was never resumed. `test/cli/unpaid-resume.txtar` goes through that. To waive the check outright would have let the successor cancel the id, and the requester refund it.

A dry run skipped all these checks, because they ran where the vote was sent. They now run before that.

## A name whose number was never created

`place` left such a name with the closed group, in silence. It already gave a new number to a name that only an unfunded successor had. Both are one case: the group with the funds didn't inherit the number. To keep the old number would be wrong, since the successor may have given it to another name.

## An id that the salvage's records lacked

An assignment names a request by its number, and this id has none. To drop the payment instead would let the id be paid again. To add the request takes a new kind of change in the plan, which [came later](adopted-ids.md).

The old refusal also had a cost that I hadn't seen. A tag proves only all of a transaction's ids together, so one such row blocked the others, whether it was in the file or not. Now `assign` checks the tag with that row, says what it proves, and votes for the rest.

## A rolled-back image counted as an original

A signer asks its backup at each start whether its disk went back, and a salvage didn't. It now makes the same comparison. A backup that can't be read makes the folder no original too. To pass over it would have trusted an unmounted disk, and to fail would have stopped the salvage of a group whose stores are gone.
