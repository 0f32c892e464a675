# What a wrong `succession assign` can still do

**Found by** our own list of known issues.

**How it showed.** A tag covers all of a transaction's ids. A vote for only some of its outputs was not checked, so it could give one to the wrong id, and the right id then passed for unpaid.

**Fix.** The records must have the id of every output of a tagged transaction, and those must give its tag. The command had also passed over a transaction that the predecessor's ledger lacked. It now asks each earlier group in the charter, and refuses if none has it. The cost is that one id which no records have keeps the whole transaction's addresses and amounts `ambiguous`.

**What can't be mended.** A payment with no tag comes from a wallet, or from plan 1. Take two ids with its address and amount, and no folder that saw it confirmed. The histories in which one or the other was paid have the same ledger and the same folders, byte for byte. Only the requester's books differ, so no program can check those.

| option | verdict |
|---|---|
| Never assign such a payment | Its address and amount could never be paid again. |
| Assign it only if one id fits | The true id may be missing from the records, and equal payments are common. |
| Take the books' word, with five votes | Kept. |

Nor can the command find a group that no later charter names, as under 0.5.0.

**Test.** `TestNoAssignmentContradictsATag`.

`TestWrongBooksLeaveNoPaidIDUnpaid` stages the two histories' common part, and is expected to fail.
