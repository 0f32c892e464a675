# Where the manual had only been reworded

[Its contradictions](contradictions-in-the-manual.md) had mostly been settled by naming exceptions. A second look asked whether the product could meet each stronger statement.

| statement | verdict |
|---|---|
| An ambiguous read says `ambiguous`, which is not final | **Mended.** Without a header the whole call got the final `forbidden`. Clients of 0.2.0 or earlier now ask until their timeout (`TestAnAmbiguousIDIsNeverPlainlyUnknown`). |
| A spreadsheet's spelling of an id is found at any age | **Mended** for `+456`, `456.00` and `1e5`, which were found only among recent requests. That costs at least five more look-ups for each new row whose id is a number. Rarer notations still need the results (`TestASpreadsheetsSpellingIsFoundBehindAnyHistory`). |
| A copy knows that it is one | Not met where the file system shows no difference: see [the seals](notched-seals.md). |
| A salvage ends a signer for good | Not met. Five keys can sign whatever files are lost, so [only the ledger can end them](ending-a-salvaged-group.md). |
| `init` notices another charter | Not met on Bitcoin, which keeps no record of charters. [Marks beside the keys](holder-marks.md) can be left behind. |
| Liars can't stall a group | Not met: see [the floods](floods.md). |
| A lowered volume limit bounds all that leaves | It collides with the promise that an admitted request is paid. Operators can pause and cancel. |
| Each sharer's fee is within its own bound | Not met. Sharers have one requester, whose total is within their bounds. Capping all at the least bound would slow the large ones in a spike. Shares by bound would need each bound stored for ever, and would break books that follow the documented equal share. |
| No payment waits for the archive | Signers meet it. A payout file's check waits, since it could otherwise miss a repeat. |
| A flood holds up no other treasury | Not met. Quiet treasuries [share one lane](cold-accounts.md), since a batch of its own would cost each a signature's check. Deposits and confirmations [share one position](deposits-before-confirmations.md) in the ledger's feed. |
| A requester reads only its own requests | Its statement shows others' amounts and txids, or it would not add up. Hiding txids would hide nothing: the charter gives the treasury's addresses, and the ledger their spends. |

These promises had seemed to lack a test:

| promise | test |
|---|---|
| A group of several treasuries can be salvaged | `TestSeveralTreasuriesKeepTheirOwnIDs`, `salvage-of-many.txtar` |
| A requester's statement has no name, id or address of another's | `TestARequestersStatementNamesNoOther` |
| The search for changed ids doesn't end at a short page | `TestReadingBackGoesJustTheStatedDepth` |
| A salvage refuses a folder with no whole state | `destroyed.txtar`, `halted.txtar` |
| Any id can be sent again afterwards | `halted.txtar`, `TestNoSalvageIsRefusedOrPaysAnIDAgain` |
| The commands believe no lone signer | `TestPromisesHoldBesideLiars` |
| No liar plants a stall's cause | `TestTwoLiarsCannotPlantAStall`, `TestHealthBlamesTheGroupOnlyOnTheWordOfThree` |
