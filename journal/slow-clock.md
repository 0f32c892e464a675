# One slow clock held the volume's window shut

**Found by** the simulation. With only a quorum up, the group's time is its slowest clock, and requests waited for as long as that was wrong.

**Fix.** Under version 4, a slice of the volume keeps the voters' own clocks if one of them is slow, and those readings follow a clock that is set back. The slice also expires once a quorum has each seen a window pass, and the third-lowest clock among the voters agrees. As before, it takes five clocks to open the window early.

One corrected time for the whole group was the first idea. It would keep every forward jump for ever, so that the fifth signer to jump, years later, opens the window alone.

**Tests.** `TestOneSlowClockInABareQuorumDoesNotKeepARequestHeld`, `TestASlowClockNeitherShutsNorOpensTheWindow` and `TestFourClocksCannotOpenTheWindow`. No setting moves one signer's clock, so none uses real processes.

The simulation no longer excuses a request that stays undecided while clocks differ. 1,500 fresh seeds from 7,600,000 passed without that.

**Cost.** While a clock is over a second slow, a checkpoint stores a reading for each member and slice. A clock that stands still is a dead signer for this purpose.

This was half a mend: see [own clocks](own-clocks.md).
