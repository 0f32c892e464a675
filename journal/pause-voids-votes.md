# A pause that voided no vote

**Found by** independent testers of the plan and of recorded histories.

**How it showed.** Four operators voted to retire a treasury to a wrong address. They paused and resumed, as the manual says. One more vote then swept all funds there.

**Cause.** A change raised only its own book's version, and a plain pause of several treasuries is in the group's book. Likewise, the only treasury's pause left the group's votes to create, and a paused book ignored a further pause.

| option | verdict |
|---|---|
| Wake the books that have votes, and void those | It needs an index of them, and a survey for what plan 5 left. A vote that is signed but not yet delivered would survive. Not built. |
| A new field in each vote | Signers of two releases would disagree on whether a block is valid. Not built. |
| **Add the group's count of pauses to every treasury's version** | Built. One addition voids all votes, and wakes no treasury. |

**Fix,** in plan 6. The version that a vote names is the treasury's own changes, plus the group's pauses since its creation. Its history shows those pauses, from the group's pages. The only treasury's pause also raises the group's version. A pause counts during a pause.

Signers that were moved vote to pause by themselves, and relied on the plan to ignore that once it was in force. They now look first.

**Cost.** If six operators pause in an emergency, the last three pause again, and void any vote that was begun in between. A command of 0.5.0 casts no pause during a pause. Once a group has paused, loading a treasury looks up one more page.

**Tests.** `TestAPauseVoidsEveryApprovalInItsReach`, `TestTheGroupsPauseStopsAChangeThatIsDue`, `TestAHistoryHasThePausesThatRaisedItsVersion` and `test/cli/treasuries.txtar`.
