# A file that is cut off in its last amount

**Found by** an independent tester of payout files: what is left of the figure is paid.

**Cause.** CSV has no end mark. The only sign is a missing line end, which the format allows and many programs leave out.

**Partly fixed.** A full disk, or a writer that dies with a buffer, leaves a whole number of blocks. So a file with no last line end is refused if its size is a multiple of 512. One such whole file in 512 is refused for nothing.

**The other rows are evidence.** A last row with no line end is also refused if it has fewer cells than every other, or stops in an id that is shorter than every other, in an amount that lacks the decimals of two or more others, or in one with fewer digits than ten or more others. A cut in an address fails its checksum, and one in quotes leaves them open.

Ten is a trade. If rows come in any order, at most one whole file in eleven has its one shortest amount last. With no such floor, `1500000` followed by `600` would be refused.

**A cut id is not paid twice.** `1000` cut to `100`, after `999`, passes all that. So where the id is a row's last cell, the starts of the first new id are looked up. If one is the same payment, and is no other row of the file, nothing is sent. Looking at every new row was rejected: with serial numbers and a hundred fixed payments a month, some id's start would by chance be the same payment in most files.

**What can't be known.** `id,address,amount`, then `a,ADDRESS,1500` with no line end, is both a whole file and a cut of the one that asks for 150000. Any reader gives the two one answer. Paying underpays the second, and refusing stops the first, which is what `"\n".join(rows)` writes. Holding back only the last row would leave every such file unfinished.

**A cut that could pay twice is refused outright.** The signs above left two second payments: a cut id behind a row that was not sent, and a cut just before a cell that says `paid`. We had weighed them as we did the amount, and that was the mistake. Those layouts are the rarer ones, and their harm can't be undone. Now a file with no last line end is refused whenever it stops in or before the last row's id, status or unit, whatever the other rows look like. That replaced the test for a shorter id. The look-up of starts stays, for a cut copy that a spreadsheet has saved again with a line end.

**Still open.** A cut amount that is no shorter than some other row's, or is in a short file, is underpaid; the whole file then fails with a conflict that names it. Refusing that too would stop every `id,address,amount` file from a program that writes no last line end. Its user would add one by habit, to cut files as well, and gain nothing.

A cut id that was saved again with a line end is still paid twice if the whole file has another new row before it. We took that expected failure out with the fix, and a tester had it put back.

**Cost.** Such whole files need a line end, and so do all whose last column is the id, a status or a unit. Some tests' files lacked one, and were given it. If the id comes last, a first new row `rent-10` is refused after an equal payment `rent-1` in another file.

**Tests.** `cut_test.go`. `TestNoCutChangesAnIDOrDropsAMarkOrAUnit` tries every cut of six files. `TestAFileThatIsCutOffElsewhereIsRefused` is expected to fail.
