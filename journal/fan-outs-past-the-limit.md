# Fan-outs passed the volume limit

**Found by** an independent tester of the plan.

**How it showed.** While two large payments to an exempt address waited, 5,092,010 satoshis left under a limit of 5,000,000.

**Cause.** Fan-outs ignore the limit when the backlog owes more than it leaves, which should mean that it was lowered. That sum took in exempt amounts.

**Fix.** Plan 6 leaves them out. Under a nearly full limit, exempt payments may then have to wait for each other's change.

**Tests.** `TestFanOutsForExemptPaymentsKeepTheVolumeLimit`. `TestAllFeaturesAtOnce` now checks the volume.
