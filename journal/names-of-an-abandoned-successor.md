# Packed names stayed with an abandoned successor

**Found by** an independent tester of the fix that lets [packed names follow a succession](packed-names-after-a-succession.md).

**How it showed.** A successor was placed and given up, and another got the funds. `fleet place` passed, and `address --treasury alice` gave an address of the abandoned keys.

**Cause.** `place` looked only for successors of a name's present group. It never saw two rivals that were listed one after the other.

**Fix.** If any row is packed, `place` refuses two successors of one group until the column `abandoned` leaves one. Names go back from an abandoned group, and on to the true successor. A name whose number only the abandoned group had is packed anew.

| other option | why not |
|---|---|
| Take the successor that was listed last. | A wrong guess loses deposits. |
| Go by which has a `pack_from`. | A cell that was left filled would choose the abandoned one in silence. |
| Refuse, and have the operators edit `packed.csv`. | An edited file looks like a stale one, so the refusal would never end. |

**Cost.** One more column. `place` asks no group, so names stay with a lone successor that was given up until it is marked.

**Test.** `TestPackedNamesLeaveAnAbandonedSuccessor`.

## A lone successor

`place` reads only files, and those are the same for a successor that will be founded and one that was given up. So it can't tell them apart. It now says when it moves names to a successor, and what to do if that is given up.

| option | why not |
|---|---|
| Move the names only once a column says that the funds have moved | Whoever forgets the mark has the [first bug](packed-names-after-a-succession.md) again, in every succession. |
| Ask the ledger whether the successor has the funds | `place` runs where it need reach no host, and on Bitcoin it would need a node and a scan. |
| Ask the successor's signers | One that ran, and was then given up, would pass. |
