# Each block stopped a group of many treasuries

**Found by** an independent tester of the Bitcoin adapter. With an unmined payment in each of 10,000 treasuries, a block held up every request for 3 to 8 s.

**Cause.** A block wakes each such treasury, and each went through the whole group's templates to find its own.

**Fix.** An epoch sorts them by treasury once, when one first needs them. No plan derives anything else.

**Cost.** A block still wakes each of those treasuries.

**Test.** `TestABlockCostsManyTreasuriesLittle` counts visits to templates, where it compared times. With 2,000 treasuries there were 6,003,000, and it allows 6,000.
