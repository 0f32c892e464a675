# Two originals sent each other away

**Found by** an independent tester of the salvage. One folder had missed a successor's resume and a new treasury. Each folder refused the other's handover, and advised salvaging itself. **This is only partly mended.**

| cause | fix |
|---|---|
| The older folder took the successor's first pause for a rule of treasury 0. | An only treasury's pause is the group's, and every successor begins with that. |
| It objected to the resume. | A further treasury shows it to be behind, as a request does. |
| It refused rules that it didn't know, even for a treasury that begins paused. | It takes those, and its error names that way. |

So both now pass the newer folder's handover if that has `--few-folders`, and three checks with folders are enough. Before, it took five, and the older folder went unchecked.

**Why it still needs the flag.** Take one newer folder and two older ones. Whether the group gave the treasury those keys, or the newer folder's operator made them up, the older folders and the ledger are the same. A check that passed would give one operator that treasury's funds. So the treasury must begin paused, and the salvager can't know which folders will check.

| option | verdict |
|---|---|
| The handover states its epoch, and an older folder takes any rules. | A liar states a later one. |
| Each check lists what it can't confirm, and `resume` demands a pause of those. | Safe. But it needs fields in two formats and a further vote, to spare one flag. Not built. |
| Every salvage pauses every treasury. | A vote for each of thousands. |

**Tests.** `TestAnOriginalFromBeforeACreationTakesThatTreasuryPaused`. `TestOriginalsFromBeforeAndAfterAResumeAndACreationAgreeOnAHandover` is expected to fail.
