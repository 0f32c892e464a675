# An estimate turned down rows that were then paid

**Found by** an independent tester of plan 6. Rows of a list that came to a third of the funds were turned down, and all were paid when sent. Release 0.5.0 allowed them.

**Cause.** [The fix of the opposite fault](estimates-of-lists.md) answered for the worst that any pace could do to the coins. It was also a second model beside admission, and lacked the guard of the list's own rows.

**No one answer holds at every pace.** In `TestALargeRowBehindManySmallOnesIsEstimatedAsTight`, the same list from the same coin ends as paid or as `fee_limit`, by the pauses between its batches. Only a batch is judged at once.

| option | verdict |
|---|---|
| Tighten the worst case | It stays wrong for every quicker sender. |
| Run the plan on trial, with a made-up ledger | It would be right for one pace. Each call of a long list would replay all rows before it on the signer's loop, and knows only their sum. Not built. |
| **Answer as admission does for one batch, and say where the pace matters** | Built. |

**Fix.** Each row goes through `lackOf`, with the claim and the guard of those before it. The worst case only sets `tight`. `withdraw --file` sends up to 1,000 new rows together, so their check is exact. Pending rows are judged last, since they take nothing from their batch, and a closed treasury passes none.

**A wrong guess.** I expected a whole list, turned-down rows and all, to end as estimated. Of 20,600 such rows, about 1,500 did not. A row that lacks something gets a second look after the earlier ones are planned, and can then fit in the margins that they did not use. So a row that is turned down by less than those margins is `tight` too.

**What remains.** A file of over 1,000 new rows is sent only if no row is tight. In the first tester's treasury that is still 5,333 rows, where about 6,030 could be paid.

**Tests.** `TestAnEstimateIsWhatAdmissionDoes` checks both directions, to the satoshi, and passed 10,000 seeds. `TestWhateverAnEstimatePassesIsPaid` checks rows that are not tight, at any pace. `afford.txtar` again demands that the largest file passes.
