# Rows were skipped without a word, and `="007"` was refused

**Found by** an independent tester of payout files. Ditto marks swallowed a row whose address ended in a no-break space, and a row above the header passed for a title if its address had a typo.

**Cause.** Both guards knew a row only by a valid address.

**Fix.** They know it by its shape: anything like an address, or a figure in the amount's place. The property test then found a row above the header with a line break in a cell, so titles are read across lines too.

`="007"` failed in package csv, before the code for it ran. `strictQuotes` rewrites that cell, and spaces around quotes, into strict CSV. `LazyQuotes` would have let ditto marks in.

**Cost.** A title with a figure in the amount's column and text in the id's or address's is refused, unless it is a total.

**Tests.** `TestStrayQuotesAndSeparatorsLoseNoRowAndMoveNoAmount`, `TestSpreadsheetFormsReadAlike`.
