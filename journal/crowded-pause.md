# Replays could crowd out a member's own pause

**Found by** the design of [fair room](fair-room.md), and left then. A member has four places for votes to pause, and the higher version won. So replays of four that it had signed in advance kept its real vote out. Four expired ones for the present version did too, though they count for only a day.

**Fix.** The queue knows the present version of the rules. A vote for that goes before all others, then the nearest later ones, since the signer may be behind. Within a version the last to expire wins, and if that is a replay, it counts for at least as long as the new vote would.

**Test.** `TestNoReplayKeepsAVoteToPauseFromTheGroup` now floods with both kinds too. There is no cost.
