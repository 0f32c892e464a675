# A salvage read a packed name as a number

**Found by** an independent tester who read the code.

**How it showed.** In records given as `all/shop`, the cell `customer.12` meant treasury 12, even if that was a packed name of another. The true treasury then didn't inherit a forgotten id.

**Cause.** Whatever came before the last dot was ignored.

**Fix.** That part must be a group of the directory, or the file is refused.

**Cost.** Records that call the group by another name need plain numbers.

**Test.** `TestAPackedNameInTheRecordsIsNoTreasurysNumber`.
