# Four faults in the fixes to salvages

**Found by** an independent tester of those fixes, on real processes.

| showed as | cause | fix | test |
|---|---|---|---|
| A's signed payment was unmined, and B died before its resume. C cancelled the id, and the payment was then mined. | C took its own resume as proof for all inherited ids, but that looks only at B's coins. | A handover and a charter have `unproven`, the last request for which no resume has vouched. Open ids up to it are `ambiguous`. | `TestAnIDThatNoResumeHasProvedUnpaidStaysAmbiguous` |
| `succession sweep` called a charter false whose handover 0.5.0 had exported. | It told that release's file by the new charter's plan. | It accepts a file without the earlier groups from any group that such a release can run. | `TestOnlyAnEarlierReleasesExportMayLackTheEarlierGroups` |
| After a late payment, a check without data refused the next salvage. | A further treasury's change passed for a payment. | The predecessor's charter gives its homes. | `TestAFurtherTreasurysChangeIsNoLatePayment` |
| A late payment to the treasury's own home was cancelled. | It passed for change. | A template or a tag proves it, as before a founding. | `TestALatePaymentToTheTreasurysOwnHomeIsNoChange` |

For the first, B's salvage could instead have demanded all that its resume would. But A's coins can move only to a running B, if it has several treasuries, so that was a dead end.

**Cost.** Such ids stay `ambiguous` in every later group. So do those of a salvage in doubt on Bitcoin, which the next succession used to forget.
