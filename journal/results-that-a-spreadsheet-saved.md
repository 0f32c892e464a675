# Saved results stopped their file, with harmful advice

**Found by** an independent tester of payout files. Results with a byte-order mark and CRLF were "not a file of payout results; move it". After that advice, a second clerk's run paid the file again.

**Cause.** Two rules said what results are. The reader took any usual CSV, and the writer wanted the header's exact bytes.

**Fix.** Both use the reader's rule: the first seven columns by name, in any encoding and order, beside a title or further columns. Results whose header is no longer the program's are kept as `NAME.results.N.csv`, since they may hold notes. If a file in their place is still not recognised, the message says to mend it, and why.

An audit's export that a spreadsheet has saved is still left alone, with the advice to move it. Nothing reads an export to stop a payment, so that advice is sound.

**Test.** `TestResultsThatASpreadsheetSavedStillCountAndAreKept`.
