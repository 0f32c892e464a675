# An archive's votes expired

**Found by** CI: `TestAGroupThatWasKilledUnderLoadOpensWhole` missed two waiting votes in the archive of 0.6.0. It had passed ten minutes earlier, and failed every time from then on.

**Cause.** Five operators vote for the archive's pause, which three decide. The last two votes wait, and last a day, as votes do by default. That day ended between the two runs. The signers were right to drop them. The archive of 0.7.0 would have followed within a day.

**Fix.** The comparison of an archive's rules leaves out votes to pause. It still demands the vote to resume, which lasts a century, and the upgrades of running groups still compare every vote.
