# A successor seated a retired identity

**Found by** a tester of [the earlier fix](a-successor-inherited-a-retired-identity.md).

**How it showed.** A successor's charter was made from a leaver's old card and six new ones. It was funded with no warning, and the retired key cast the fifth vote for its resume.

**Cause.** The checks read the successor's policies, and not its members.

**Fix.** `succession sweep` refuses a charter with such a member. After a salvage, the first resume refuses while one holds a seat, and replacing it is the way out.

**What stays.** A salvage's move doesn't refuse: it may be racing a thief, and a later move must reach a successor whose charter can't change. A sweep knows only the identities that its own group has retired.

**Test.** `TestNoSuccessorSeatsARetiredIdentity`.
