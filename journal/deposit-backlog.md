# A backlog of deposits stopped all signing

**Found by** an independent tester of the core. 2.64 million deposits were confirmed while the group had no quorum. Once the fifth signer was back, a request that old coins covered took 22 to 27 s to reach the ledger.

**Cause.** A signer dropped its stream when it held 500,000 events that the order had yet to apply. Signing needs a stream that has reached the feed's end, so nobody signed until the order had worked off all but that many.

**Fix.** The stream goes on. Entries that don't fit are skimmed for their spends, which are vetted like those in the mempool. A second stream brings the entries again as room comes free. The tester's script now has the payment on the ledger after 1.2 s, or 6.2 s if the fifth signer was restarted, in one run each.

| other way, on paper | why not |
|---|---|
| Sign without reading to the end | An unknown spend may be in the unread part. |
| Skim, and reopen the one stream for each refill | Each reopening stops signing, and reads the whole backlog again. |
| More room | It only moves the limit. |

**What is left.** Entries are applied in order, so `confirmed` still waits for the backlog: 35 s in that run. A restarted signer was unsure of its mark for as long, which was [mended later](unsure-behind-deposits.md).

**Tests.** `TestPaymentsDoNotWaitForABacklogOfDeposits`, and `TestAnUnknownSpendBehindABacklogOfDepositsHaltsTheSigners`. Every fifth seed from 5,000,000 on keeps only two entries. With that limit in every seed, 300 passed, and 169 of them refilled.

**Cost.** A backlog is read twice, over a second connection.
