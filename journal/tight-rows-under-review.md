# A small file was turned away for a row under review

**Found by** an independent tester, on real processes. A funded file of five rows, two of them under review, was not sent. Release 0.5.0 paid it.

**Cause.** [A tight row](estimates-that-turned-rows-down.md) stopped its file whenever it was judged after the others, and a reviewed row always is.

**Fix.** Such a row no longer stops its file. One that passes its review is never turned down.

**Cost.** If the worst case comes true, the row is held until a refill.

**Test.** `TestATightRowUnderReviewIsSent`.

**Still open.** Other tight rows stop a long file, or one that must wait for coins (`TestALongListThatIsPaidWithRoomToSpareHasNoTightRow`). No answer holds at every pace, but the sender chooses its pace, so this is a known issue and no limit.

## Two attempts at long files

I made 146 random treasuries, each with a sorted list of 3,000 rows that came to all its funds. For each I found how many rows are admitted in batches of 500, at two paces, of those that the check passes if it ignores `tight`.

| check | share of those rows that it passes | lists with under 90% | passes a row that then fails |
|---|---|---|---|
| Ignore `tight`, much as 0.5.0 did | 100% | 0 | 16 lists |
| **As it is** | 93.8%, and 77% at worst | 36 | none |
| Also pass a row if there are enough coins by count, at up to 16 for each earlier row | 93.9% | 34 | none |
| Allow for half as much useless change | 97.3% | 4 | 1 list, and 1 of 1,500 seeds of `TestWhateverAnEstimatePassesIsPaid` |

Counting coins makes `TestALongListThatIsPaidWithRoomToSpareHasNoTightRow` pass, since its rows and coins are all alike. It helps almost no other list, and past an estimate's first call it would need the largest earlier amount in the API. So it is not kept. The smaller margin pays files in part again.

A file that is turned away has lost nothing, and can be sent in two parts. So the margin stays.

An independent tester of the clients also found that the client's batch holds 500 rows, where the manual said 1,000. More would not fit a body with the longest ids, so the manual now says 500.
