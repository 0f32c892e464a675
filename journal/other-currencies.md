# Euros, pounds and kronor were paid as satoshis

**Found by** an independent tester of payout files: `Amount (€)` in Windows-1252, titles such as `Amounts in SEK`, and a column `Settlement currency`.

**Cause.** A byte that was not UTF-8 was dropped as punctuation. Titles knew a few currencies in a few positions, and a column of units had to have one of a few whole names.

**Fix.** A title or column that speaks of units must say satoshis, and each word of a title is checked as a cell is. A header's name loses only listed punctuation, which also stops `Amount (?)`, as a code page saves a sign that it lacks. The decoder turns bad bytes into U+FFFD, which counts as a currency's sign where it stands alone or in the amount's header. No code page is guessed.

**Rejected.** Refusing all files that are not UTF-8: an accent in a name changes no payment.

**Cost.** Under a bare `amount`, some harmless titles are refused ([fewer since](payout-files-reread.md)). `amount (sats)` settles it.

**Test.** `TestUnitsOtherThanSatoshisAreRefused`.
