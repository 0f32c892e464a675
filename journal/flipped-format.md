# One flipped bit made a folder pass for a later release's

**Found by** an independent tester of the store, as a lead at 36f56d3.

**How it showed.** With one bit of its `FORMAT` flipped, a signer refused to start: "the folder has format 7". Nothing was lost, but the signer stayed down, and the error sent its operator to look for a newer program.

**Cause.** The digit stood once, with no check. A later format must be refused untouched, so it could not be taken for damage.

**Fix.** The line is written twice. A later number beside a known one is damage, and the salvage writes the file again as it does for any other. Every release reads only the first line, so the format's number stays.

**Not chosen.** A checksum, which a person who reads the file can't verify. Never using the numbers that lie one bit from a released one: that would also cover older folders, but only single bits, and would bind every later release.

**Tests.** `TestNoFlippedBitPassesForALaterFormat`, which fails without the fix, and `TestALaterFormatIsRefusedWhateverBitOfItsRepeatFlips`.

**Left.** An earlier release's folder has one line until its first start.
