# A sweep left a paused treasury's funds behind

**Found by** an independent tester of the operators' tools.

**How it showed.** A treasury was paused for a stolen key, the group closed, and the key was then replaced. The sweep's vote said that it would take that treasury's funds, and they stayed.

**Cause.** The sweep heeds only a pause from after the close, but took any later vote for one.

**Fix.** Under plan 6 it looks for a pause in the treasury's history. The vote now says that such a pause holds funds back, and `resume` names those treasuries. One that plan 5 has passed over needs `resume --treasury NAME.N`.

**Test.** `TestANewPolicyAfterTheCloseKeepsNoPausedTreasuryFromItsSweep`.
