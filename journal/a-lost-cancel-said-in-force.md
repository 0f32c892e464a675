# A cancel that had lost said "In force"

**Found by** a tester, whose wallet closed and whose group paused while `members cancel` ran.

**Cause.** The command took any later version with no closing era for its own success. `members propose --same` made the same guess after a rival change.

**Fix.** Both read the group's history from the vote's version on. Comparing committees was proposed, but an era that keeps its keys leaves the committee as it was.

The known issues also said that dead votes of a cancel still show. That entry was stale: release 0.7.0 hides them (`TestVotesToCallAnEndOffDoNotOutlastTheEra`).

**Tests.** `stands_test.go`.
