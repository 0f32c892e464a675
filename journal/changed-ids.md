# Ids that a spreadsheet changed were paid twice

**Found by** an independent tester of payout files: timestamps with microseconds, hour 24, weekdays, odd years, ids that lost a space or an apostrophe, and a rounded id beside its original in one file.

**Cause.** `meaningOf` modelled each change that we had seen, and took any other id for text. Rows of one file got a weaker comparison than the history, and plain words none.

**Fix.** `value.go` lists the ids that stay text. One that is neither listed nor modelled may become any value, so it is the twin of every figure with the same payment, unless the two are written alike. Rows and history share one comparison. Plain words are compared with the whole history too while it is short. After 100,000 requests, and three more for each new row, their three commonest wrappings are looked up instead.

**Wrong guess.** We trusted the model of dates. LibreOffice Calc 7.4 then saved 30,000 generated ids under four locales, with detection of special numbers on. It changed about 4,250 under each:

| rules | missed under each locale |
|---|---|
| First try | 41 or 42. The hour in `1990-07-08 14:08` was found by its digits, so the month was taken for it; fractions. |
| Those mended, on new ids | 9 to 11: `#FMT`, percentages with a comma, `7 21:18` |
| Those mended, on new ids again | 0 |

Excel was not tried.

**Cost.** A file of plain words now costs a listing, or three more look-ups a row. A dry run of a million such rows took 11.8 s against 8.5 s (one run each, on four cores shared with the group); numeric ids took 16.3 s against 16.7 s. A payment that recurs under an odd figure, and under a figure of another form, is held back until its id has a word. Within one file that includes `2026.1.1` beside `2026.1.100`, and 16-digit serial numbers of which one ends in 0.

**Limit.** In a long history, an id with more than one space or mark is found only if its cell still has one. `TestAnIDThatLostTwoSpacesIsFoundAfterALongHistory` is expected to fail. A short word has thousands of paddings with spaces alone, so they can't all be looked up, and a day's history at 2,000 a second would take about half an hour to list for each file. Only an index of trimmed ids at the signers would do, which is a new stored structure. It was not built.

**Tests.** `twins_test.go`.
