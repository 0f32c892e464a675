# Where the manual had only been reworded

[Its contradictions](contradictions-in-the-manual.md) had mostly been settled by naming exceptions. A second look asked whether the product could meet each stronger statement.

| statement | verdict |
|---|---|
| An ambiguous read says `ambiguous`, which is not final | **Mended.** Without a header the whole call got the final `forbidden`. Clients of 0.2.0 or earlier now ask until their timeout (`TestAnAmbiguousIDIsNeverPlainlyUnknown`). |
| A spreadsheet's spelling of an id is found at any age | **Mended** for `+456`, `456.00` and `1e5`, which were found only among recent requests. That costs at least five more look-ups for each new row whose id is a number. Rarer notations still need the results (`TestASpreadsheetsSpellingIsFoundBehindAnyHistory`). |
| A copy knows that it is one; a salvage ends a signer for good; `init` notices another charter; liars can't stall a group | Not met. Each is among the known issues or limits. |
| A lowered volume limit bounds all that leaves | It collides with the promise that an admitted request is paid. Operators can pause and cancel. |
| Each sharer's fee is within its own bound | Not met. Sharers have one requester, whose total is within their bounds. Capping all at the least bound would slow the large ones in a spike. |
| No payment waits for the archive | Signers meet it. A payout file's check waits, since it could otherwise miss a repeat. |
| A flood holds up no other treasury | Not met in an overload, or a flood of deposits. |

These promises had seemed to lack a test:

| promise | test |
|---|---|
| A group of several treasuries can be salvaged | `TestSeveralTreasuriesKeepTheirOwnIDs`, `salvage-of-many.txtar` |
| A requester's statement has no id or address of another's | `TestAReaderSeesEveryRequestUntilItIsRemoved` |
| A salvage refuses a folder with no whole state | `destroyed.txtar`, `halted.txtar` |
| Any id can be sent again afterwards | `halted.txtar`, `TestNoSalvageIsRefusedOrPaysAnIDAgain` |
| The commands believe no lone signer | `TestPromisesHoldBesideLiars` |
| No liar plants a stall's cause | `TestTwoLiarsCannotPlantAStall`, `TestHealthBlamesTheGroupOnlyOnTheWordOfThree` |
