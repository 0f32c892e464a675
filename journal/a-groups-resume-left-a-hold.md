# The group's resume left a retired treasury unswept

**Found by** an independent tester of plan 6. In a pause of the group, a treasury was retired and a stolen key removed. After the resume, that key's held request kept all the funds from being swept.

**Cause.** A treasury's own resume ends what it has held since its retirement. The group's resume did so only if the whole group was closed.

**Fix.** Under plan 6 it does so for any closed treasury.

**Test.** `TestTheGroupsResumeEndsWhatARetiredTreasuryHasHeldSince`.
