# Older originals, older exports and payments to a home

**Found by** an independent tester of [the earlier fixes](salvage-third-generation.md), on real processes.

| showed as | cause | fix | test |
|---|---|---|---|
| An original folder from before a successor's resume refused the honest handover. | It took a resume that it had missed for one that never was. | It objects only if an inherited id is open and nothing shows it to be behind. A payment shows that, and so does a request or an outcome from a later original. | `TestAnOriginalFromBeforeTheResumeCanCheck` |
| `succession sweep` refused 0.5.0's export of a group under plan 6. | It went by the plan, but that release can export such a group. | It goes by whether that release can read the closing group's charter. | `TestOnlyAnEarlierReleasesExportMayLackTheEarlierGroups` |
| A late payment to treasury 0's home left the checks current, and its id was cancelled. | It passed for change. | A transaction outdates a check if it has a tag, or its first output pays the home. | `TestChecksCountOnlyWhileTheLedgerShowsNothingNew` |
| Once assigned, it made a check without data refuse the next salvage. | The same. | A tagged transaction's first output is a payment if it fits an open inherited id, at the home too. | `TestALatePaymentToTheHomeIsKnownAtTheNextSalvage` |

**Cost.** If a successor recorded nothing after its resume, and the older original's check is needed, that folder must be the salvaged one. Its open inherited ids then stay `ambiguous`. A late merge in treasury 0 now takes new checks, as in the other treasuries.
