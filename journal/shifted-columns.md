# A stray comma paid a date, or a part of an amount

**Found by** an independent tester of payout files. An unquoted `Smith, John` paid 20,240,117 for 50,000, and `600,000 ` paid 600, both with exit 0.

**Cause.** The reader took rows of any width, and refused only the shifts that it recognised.

**Fix.** A row is as wide as the header, unless its address proves the layout: the id comes before it, and the amount no later than just after it. In such a file no amount may have a figure in the next cell. A row can also gain a comma and leave out its last cell, and so have the right width. For that, `600,000` across two cells is refused whatever follows, and so is `, John` between the address and the amount or id.

**Rejected.** Refusing every uneven row is simpler, but stops a typed `id,address,amount,note` file whose rows leave out the note.

**Cost.** Uneven rows in other layouts used to be paid, and now need mending. So does an amount under 1,000 before a cell that begins with three digits.

**What no reader can see.** Faults that cancel, such as `1500,95` in a file whose every row is as wide as its header. That is also an amount of 1,500 beside a fee of 95.

**Tests.** `TestStrayQuotesAndSeparatorsLoseNoRowAndMoveNoAmount`, and `TestADamagedFileIsPaidAsItsCleanFormOrNotAtAll`, which gives each of 4,000 seeded files up to three faults. The old reader fails 358. With 150,000 seeds the new one fails one, where two stray quotes join the cells that a stray tab makes up for.
