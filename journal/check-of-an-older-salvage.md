# The check refused a successor's salvage by 0.5.0

**Found by** an independent tester of the salvage, before the release of [the cause](salvage-third-generation.md).

**Cause.** The check demanded the list of earlier groups, which that release doesn't write. The sweep had an exception for that, and the check had none.

**Fix.** Both use one rule: the list may be missing if 0.5.0 can read the group's charter. The check also says that the file is an earlier release's, since a charter that this release makes from it gets no move.

**What stays.** It still refuses such a file if the successor was never resumed and has open inherited ids. That format would call them unpaid, and nothing has proved it.

**Test.** `TestTheCheckTakesASuccessorsSalvageByRelease050`. As an expected failure it had used a charter that 0.5.0 can't read. That case is still refused, and the test now has both.
