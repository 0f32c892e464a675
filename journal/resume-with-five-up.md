# Five upgraded signers refused a resume for as long as they were idle

**Found by** following an untraced lead: just after the fifth upgrade, with the other two down, `resume` was refused for some operators.

**Cause.** Under version 2, signers [withhold a resume](resume-during-an-upgrade.md) that may pay a removed key. Version 4 waits for the earlier signers until they have missed 64 epochs, and a paused group makes none by itself. A refused vote makes none either.

**Fix.** While a resume is withheld only for members that are out of reach, the signers run rounds at the idle pace. The plan is unchanged.

**Test.** `TestFiveUpgradedSignersResumeWithoutTheOthers`, with the real 0.2.0. Without the fix, the group was still under version 2 when the test timed out.

**Cost.** About 64 empty epochs. An earlier signer that is down for that long must be upgraded to come back, as under load.
