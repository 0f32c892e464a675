# A paused treasury held up other rows of a gateway's call

Found by an independent tester of the gateway. One paused row kept rows 501 to 1,000 of other treasuries from being sent. A cancel behind a paused withdrawal waited too.

**Cause.** The gateway kept the order of the whole call, in stages that each waited for the one before.

**Fix.** Order matters only where funds are shared, so each treasury has its own stages. A cancel or an approval waits until earlier withdrawals are judged, which includes "not now". The test is `TestAPauseHoldsUpNoCancelAndNoOtherTreasurysRows`.

**Cost.** Requests of different treasuries in one call are numbered in any order.
