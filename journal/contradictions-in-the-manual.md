# The manual contradicted itself, and had dropped promises

**Found by** an independent reader, who listed every promise of 0.5.0 and compared them with 0.4.0's.

**Cause.** Shortening the manual had left a rule on one page and its exception on another, or no rule at all.

**Fix.** Each such rule now names its exception. Where the product is weaker than the rule was, it stays so for these reasons:

| exception | why |
|---|---|
| A sharer's `fee` can pass its own bound | Stored plans pooled the bounds, and a fee that was reported must not change. |
| A lowered volume limit doesn't stop admitted requests | They were acknowledged. |
| `withdraw --file` waits for the archive | Without old records it could miss a repeat. |
| An ambiguous read is `forbidden` by default | Earlier clients take the other answer for a lie. |
| Quiet treasuries can wait in an overload | Not mended. |

**Tests** that keep the dropped promises, found by their names and assertions:

| promise | test |
|---|---|
| Nonces are the library's | `TestNoncesAreTheLibrarys` |
| A folder that a move left counts as a copy | `TestAFolderThatAnEarlierStayLeftCountsAsACopy` |
| No limit is lifted by omission | `operators.txtar`, `TestAnEarlierProgramsVoteRemovesNoSettingUnseen` |
| No output replaces a key | `outputs.txtar`, `payouts.txtar` |
| A sweep refuses a wrong successor | `succession.txtar`, `TestNoSuccessorHasAnAncestorsAddress` |
| The audit finds a paid inherited request, and a lost sweep | `TestAPaymentOfAnInheritedRequestIsAStray` (new), `TestWhatLeftForATreasuryMustHaveArrived` |
| A doubtful file is stopped | `TestBadFilesNameTheRow`, `TestRowsGoFromTheLargestDownAndStopAtARefusal` |
| No signer swaps a change, and a pause needs no clock | `TestSignerCannotPassOffAnotherPolicy`, `TestAPauseWorksWhateverTheTime` |
| The admin port trusts no foreign name | `TestWhoMayAsk` |
| A group is founded once, with one seat for each operator | `TestAGroupIsFoundedOnlyOnce`, `TestRandomFleetsObeyTheRules` |
| `charter show --key` checks the keys | `setup.txtar` |
| Repeated fields and bad signatures are refused | `parse_test.go`, `TestPayloadRoundTripAndVerify` |
| A torn write is dropped | `TestLogErasesATornWrite` |
| No request starves | `TestLargeRequestIsNotStarved` |
