# A copy of a paid file was paid again from another treasury

**Found by** the work on [a copy of a paid file](a-copy-of-a-paid-file.md), which left it open. A clerk who exports a list again, and gives another `--treasury` or none, paid every row twice.

**Cause.** Only the results beside a file told of other treasuries.

**Fix.** The command looks its new rows up in the other treasuries that list its key. Those are the key's own requests, so it learns nothing new.

A key may be in thousands of treasuries, and a file may have a million rows. So past 100,000 look-ups, each treasury is asked for an evenly spread sample, and searched in full only if it has one of those. The sample has the row that is sent first, so it also finds a run that was interrupted.

**Cost.** One more read for a file, and up to 100,000 look-ups. Paying the same rows from two treasuries on purpose needs `--repeats`.

**What remains.** In a sampled search, a few shared rows can be missed. So can two copies that are checked at once in two treasuries. A treasury that doesn't list the key is never asked: an answer would tell one customer of another's payments (`TestACopyThatAnotherKeyPaidFromAnotherTreasuryIsFound`).

**Tests.** `TestWhatTheKeyHasSentInOtherTreasuriesIsFound` and `results-elsewhere.txtar`.
