# Liars could complete a change that had expired

**Found by** an earlier [second look](second-look.md), and left then. Three operators approve a resume, and the paused group goes idle. Days after those approvals have expired, two liars add theirs, and it takes effect.

**Cause.** The group's time stands still while it is idle, and liars choose the epoch. All its honest blocks can be from before the spell, so no rule on that epoch's own clocks helps.

**Fix.** Under version 4, a change that has its approvals is only due. That goes in the hash chain. It takes effect when the epoch is committed, if the approvals still count by the voters' clocks, which were read afterwards. A pause doesn't wait. An operator's call ends only when no change is due, so its next read shows the outcome.

A round at each expiry would need no change of the plan. But liars can hold the time back while one honest signer is down, and can keep approvals out of the order until later.

**Test.** `TestLiarsCannotCompleteAChangeThatExpiredInAnIdleSpell`.

**Cost.** A change takes one more vote, about three rounds, in which a pause can void it. With five signers up, three clocks that are past an approval's date keep it from counting, where that took five.
