# The payer states what a payout file leaves open

**Problem.** Lists of words guessed whether a row was due, what the unit was and whether the file was whole. Scripts on the real programs showed both failures: rows marked `approved=no` or `DO NOT PAY` were paid, and 8 of 10 sound files were refused. Each earlier round had lengthened the lists ([payout-files-reread](payout-files-reread.md)).

**Options.**

| option | result |
|---|---|
| Longer lists | Tried in three rounds. Each new word refused a sound file, such as one with a payee named BOB. |
| Have the payer confirm the dry run | A cut file agrees with its own dry run. For the same reason no error shows the file's total. |
| Control figures for every file | Breaks every program that pays a plain file, and those files were never misread. |
| Flags only where the file leaves a doubt | Chosen. |

**Design.** The reader sorts what it sees into problems, which only a change to the file mends, and doubts, which `--total-sats` and `--rows` settle. A thing is a doubt only if its wrong reading would change one of the two figures. So a comma that may have moved the amount is a doubt, while a row of the wrong width, in which the id may have moved, stays a problem. Other columns are a third kind: no sum says whether a row is due.

With `--only`, the figures may be those of all rows or of the chosen ones, but not one of each. A spreadsheet's SUM gives the first pair, and the books the second. Both prove the unit and that no chosen row is missing.

Finding the encoding, separator and header moved to `base/table`, which fleet lists now use too.

**Cost.** A file with a title over a bare `amount`, or with no last line end, was often paid before and now needs the figures. `a,ADDRESS,1500` with no line end is also a cut of `150000`, and nothing in the file tells which.

**Wrong guess.** We kept the rule that a row may have extra empty cells if its address and amount are in their places. With `--only hold=`, an unquoted `Smith, John` then moved an empty note under `hold`, and the held row was paid. Such a row is now refused.

Two more, found by a second reader. The figures of all rows don't show a cut that takes the last row's tested cell, so a held row was paid. Such a file must now end its line. A cut just after the last separator still passes: sound exports end that way. And empty columns were taken to say nothing, so `1500.00` under `id,address,amount,EUR` was paid as satoshis, which 0.4.0 refused. A phrase, a currency sign or an ISO code over an empty column is now a doubt. Doubting every such name would have stopped files with an empty `note`.

**Checks.** The ten sound files are paid, and no marked row is. A generator saved two payout files and a host list in 188 other ways. None was accepted with another total or number of payouts. We read every refusal, and each named its cause or its flag. Amounts such as `2.5E+06` stay refused, since digits may be lost. The property test damages 8,000 files, half with true figures and half with none.

**Staged anew.** The earlier scripts for shifted columns, currencies and skipped rows still pass, but many of their files now stop at an unnamed column, which proves little. Copies that give `--ignore` and the true figures pass too, and so do their controls. In the project, that is `statement_test.go` and `TestADamagedFileIsPaidAsItsCleanFormOrNotAtAll`.

**Limits.** A file that is cut at a line end, or cut and saved again, looks whole, and only stated figures show it. An ignored column is ignored, whatever it says.

## The margin, and what counts as a repeat

The margin is for the worst case, and is not charged. At 2 satoshis a vbyte it is about 2,700 satoshis a row at most in a long file for a quiet 5-of-7 treasury. Under a volume limit it also has one input's fee for each of the treasury's coins, up to 128 a row, which makes about 54,000 at most. A shorter file needs less, and one row needs none.

If a row is refused all the same, the treasury, its fee rate or its policy changed meanwhile. The command then sends no more than the 4,000 rows that may be on their way.

A changed id is a new request, and so is the same id from another requester. So a new row counts as a repeat if:

- The file's results show it as sent or being sent, and the group doesn't know it from this requester.
- It has the address and amount of a row in those results that the file now lacks. A paid list may still be replaced by the next, if all its ids are new and differ only in numbers and months.
- It has the address and amount of an earlier request that the file lacks, and nearly its id: `DONE invoice-1` and `invoice-1`, `456` and `000456`, a rounded number, or a date in another form.
- Another row asks for the same payment under another spelling of its id.

Keep all of a file's `NAME.results.*` beside it: they also list an unfinished run's rows, and other requesters' results. Without them, another requester's payments and a wholly changed id can't be seen. Beyond the latest 100,000 requests, only the common changes may be found, such as added words and lost zeros. Ids that look like dates are compared with the whole history, which takes longer as it grows.

- UTF-8, or UTF-16 with a byte-order mark; any line ending. Names and notes may be in a code page.
- Commas, semicolons, tabs or bars; spaces around cells; empty rows and columns; titles above the header.
- Columns in any order and any case. The amount's may be `amount`, `amount (sats)` or `satoshis`.
- `1500000`, `1,500,000`, `1.500.000`, `1 500 000` and `1500000.00`.
