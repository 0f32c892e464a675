# A row that was commented out was paid again

**Found by** an independent tester of the clients. A row was paid, and then given a `#`, `//` or `--`. The next run paid it again, under the id `#payout-1`.

**Cause.** CSV has no comments, so the mark became part of the first cell. Nothing took that id for the old one.

**Fix.** A file is refused if some rows begin with such a mark and others don't, whatever the first column is. If all do, the marks may be the ids' own, as shops write `#1001`. Then the comparison of ids drops the mark, so a row is held back if the bare id stands for the same payment.

**A second try.** The mark first had to be followed by an ASCII letter or digit. Another tester had `#Émile` paid, and `// {GUID}` paid twice. Now any cell counts but one of dashes alone. A third had `// #EU1001` paid twice among ids like `#EU1002`: every row had a mark, and only one was dropped. Now a row is refused if its mark is longer than another's, and the comparison drops all marks.

**Not chosen.** Skipping such rows. An order number among other ids would silently go unpaid.

**Cost.** A file that mixes `#1001` with other ids in its first column needs an apostrophe before each mark.

**Test.** `TestARowThatIsCommentedOutIsNotPaid`.

## More words

The same tester had 20 more files paid that the lists of words missed: a txid in a note, `datepaid`, `bezahlt`, a currency to the right of the header, "in thousand sats". Eighteen are now refused. Any header that names another unit now casts doubt on amounts with decimals, so `700.00` beside `USD value` needs `amount (sats)`. A hash of 64 digits under `note` or `reference` counts as a txid. That made one more cut harmful, so a file with no last line end is refused if its note stops in eight or more hex digits. A cut before those still passes.

`Paid by: Alice` and `Paid via: Kraken` are still paid, since those headers are as often a plan. No list can be complete. Refusing every column that we don't know would be, and would stop nearly every real file. `TestAMarkOfPaymentInUnlistedWordsIsRefused` is expected to fail.

## Dashes alone

`--` before a row whose first cell is empty leaves a cell of dashes alone, which we had let stand for "nothing". An independent tester of the clients had such a row paid. The two can't be told apart, even by the other rows, so that exception is gone: the row is refused unless every row has the same mark. The test's case that expected `--` beside `rent` to be paid now expects the refusal, and fails without the change. The cost falls on files that write `--` for an empty first cell in some rows. One dash still passes.

That fix caused the next bug, which another tester found. In a file with `--` in every other row, `//rent` and `-- rent` were now paid: every row had a mark, and only their lengths were compared. Marks must now be the same text, and stand alone in all rows or in none. The test has both cases, and they fail without the change.

The next tester found that the error could then name every good row and not the comment, since the first shortest mark passed for the common one. Deleting those rows, as it advised, had the comment paid. Where the marks differ in kind, all rows are now named.
