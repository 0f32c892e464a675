# A move refused its own file

**Found by** an independent tester of upgrades, succession and salvage.

**How it showed.** One coin lay on the descriptor's first address, which wallets hand out first. The first operator signed, and every other was told that the file was damaged.

**Cause.** That address has the index 2³¹−1 inside the program. The reader compared this with the highest count of addresses.

**Fix.** It compares the count under which the address is watched, `Place.Needs`. The search on Bitcoin had the same mistake: such a coin would have made it derive all 100 million addresses.

**Cost.** None.

**Test.** `TestAMoveReadsBackACoinOnEachKindOfAddress`.
