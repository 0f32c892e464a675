# A vote to resume read the treasuries one after another

**Found by** a tester, with signers in four regions.

**How it showed.** With 200 treasuries that each had a waiting request, five votes to resume took 107 to 147 s, and 4 s with the same requests in one treasury. Nothing is paid meanwhile.

**Cause.** Before it votes, the command shows what each treasury would pay. That takes two ordered reads, and it made them in turn.

**Fix.** It reads 64 treasuries at once, and prints them in order. Listing only the treasuries that owe the most would be quicker still, but could hide the largest single request, which is what the voter must see.

**Test.** `TestThousandsOfTreasuriesAreReadSideBySide`.
