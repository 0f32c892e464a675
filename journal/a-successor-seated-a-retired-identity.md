# A successor seated a retired identity

**Found by** a tester of [the earlier fix](a-successor-inherited-a-retired-identity.md).

**How it showed.** A successor's charter was made from a leaver's old card and six new ones. It was funded with no warning, and the retired key cast the fifth vote for its resume.

**Cause.** The checks read the successor's policies, and not its members.

**Fix.** `succession sweep` refuses a charter with such a member. After a salvage, the first resume refuses while one holds a seat, and replacing it is the way out.

**What stayed.** A salvage's move didn't refuse, and a sweep knew only the identities that its own group had retired. Both were [mended later](a-move-funded-a-retired-seat.md).

**Test.** `TestNoSuccessorSeatsARetiredIdentity`.
