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

## The same reading of 0.7.0

A reader listed 22 more. Where the product could keep the stronger statement, it was mended, and those bugs have their own entries. So has the choice of [one fault model](five-with-two-copies.md). In the rest the rule now names its exception:

| exception | why it stays |
|---|---|
| After a salvage, an id that is not `refused` may be paid anew | No record is left that could refuse it. |
| A backup can lapse | Otherwise one bucket's outage would stop its signer. |
| `ENDED` files don't end an older copy of a key | Only the ledger reaches every copy. |
| A return is outside the volume limit | It takes nothing that was credited, and five operators vote for it. |
| A change of members pauses payments | The signers must agree on one last epoch. |
| Receipts and milestones end with their signers' seats | Former members could forge them. |
| An estimate says `volume_limit` for `short_of_volume`, and two commands have their own exit codes | Programs that follow 0.7.0's manual go by those. |
