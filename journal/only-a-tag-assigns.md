# Only a tag assigns a payment

**Problem.** For a payment with no tag, `succession assign` took the requester's books on trust, and `--foreign` took an operator's word. If either was wrong, the id that had really been paid passed for unpaid, and was paid again (`TestWrongBooksLeaveNoPaidIDUnpaid`). [Two](assign-against-the-ledger.md) [earlier](assign-on-the-operators-word.md) fixes each narrowed it. The second showed that no program can check such books, and kept the trust because the address and amount could otherwise never be paid again.

**Choice.** Pay that price. A blocked address and amount costs a satoshi's difference on the next payment, and a wrong assignment costs the whole payment. `assign` leaves out untagged payments, says so, and votes for the rest. A salvage lists a thief's payments like any others.

| option for `--foreign` | verdict |
|---|---|
| Remove it | A thief could make a salvage impossible with 500,001 outputs of dust, since a handover holds no more. |
| Trust it for groups whose plans have always tagged | Operators pay requests by hand with wallets during an outage, and those have no tag under any plan. |
| Refuse it unless the handover overflows | It is also the way past a spend from an unsearched address, and past a thief's stuck transaction. Runbooks that give it would break for no gain. |
| Accept it, and leave payments out only on an overflow | Chosen. The salvage and each check count after the last claim, so they agree. |

At a successor, `assign --foreign` works only while the unassigned payments fill over half of a handover. With the bound at the full 500,000, a group that inherited just under that would have no room for its own salvage.

**A wrong guess.** I took `--foreign` for one thing. It was two: `--successor` filled the same set with the later groups' homes, and those must be left out, or every move would be a late payment. They now have a set of their own.

That first broke `check --foreign NEW_ADDRESS` after a move, which the manual had allowed. Such a check passes again, but its statement ends before the first payment that it passed over. The resume judges every later transaction itself, and accepts only payments to the successor. So the word still decides nothing.

**Tests.** `TestWrongBooksLeaveNoPaidIDUnpaid`, `TestAWrongWordOnAForeignAddressLetsNoIDBePaidAgain`, `TestACheckVouchesForAnOmittedMoveButNoOmittedForeignPayment` and `TestForeignPaymentsAreLeftOutOfAHandoverThatWouldOverflow`.
