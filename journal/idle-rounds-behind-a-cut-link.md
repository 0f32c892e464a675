# One cut link kept a paused group running rounds

**Found by** a reader of [the rounds for a resume](resume-with-five-up.md), and shown on real processes with 0.2.0. Six were upgraded, a resume was withheld, and the link between one of them and the earlier signer was cut. The group ran 1,113 empty epochs before the test gave up. By the code, only the day's limit on the wait would have ended that.

**Cause.** The rounds are meant to last until the earlier signers have missed 64 epochs. A signer took one that it had no link to for absent. The others passed that one's blocks on, so it missed none.

**Fix.** A member also counts as present once it has made a block well after the signer's links last changed, and after the signer was last not level. "Well after" is the 64 rounds by which a level signer may trail, so a dead member's last blocks don't count. If a relayed member then stops, those that had links to it run the rounds. The plan is unchanged.

**Rejected on paper.** Going by a lease on the member's blocks: leases are counted in rounds, so in an idle group a dead member's would never end.

**Test.** `TestAnEarlierSignerBehindACutLinkKeepsNoPausedGroupBusy`, which failed without the fix. It ends by killing the earlier signer, and waits for version 4.

**Cost.** Such a group still runs about 64 empty epochs after each change of that signer's links.
