# One stuck transaction kept others in the volume limit

**Found by** a tester, on btcd (`controls/04a` and `04b`). Ten windows after the only large payment was confirmed, the next request still got `short_of_volume`. What was stuck was a return of 5,000 satoshis, or a payment of 1,000 from the same epoch.

**Cause.** The book kept one amount for each epoch, and dated it once every template in flight below some number was confirmed. That took in returns, and whole runs of epochs once the list of 64 was full.

**Fix.** Under `volumeByTemplate`, each template keeps the amount that it counts. The book has only their sum, which it derives again on loading. A confirmation moves that one amount to the epoch's entry, which is dated by its votes as before. No amount is dated before its own confirmation, so no more leaves in a window than the policy allows.

| considered | why not |
|---|---|
| Derive the amount from the template and its records | Nothing says whether a limit was in force when it was planned. |
| Store it in the page of templates | Release 0.7.0 would call that page damaged, where it should say to upgrade. |
| Split plan 7's entries at the upgrade | They don't say which templates they cover. They end as they did, which `upgrading.md` says. |

**Cost.** 512 bytes of memory for each 64 templates in flight, and one more small page on disk for those if any has a limit.

**Tests.** `TestAStuckTransactionKeepsNoConfirmedPaymentInTheVolumeLimit` under both plans, and `TestVolumeInFlightCountsAcrossAnUpgrade`.
