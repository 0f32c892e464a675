# A treasury that had run dry passed health

**Found by** a tester who followed the manual on Bitcoin.

**How it showed.** Forty withdrawals in a row got `short_of_funds`. `health` exited with 0, and no alert could fire.

**Cause.** Health looked at refused records, and at a list of requests that were short of volume. `short_of_funds` and `fee_limit` record nothing, and were in neither. It also compared amounts with the treasury's limit alone, so it missed a requester's own. And any record ended a run, so a back end that cancelled each such id hid it.

**Fix.** Under plan 8, a treasury keeps its last ten requests that were turned away, in one page. Health puts each to admission's own judge again, and says `no-funds` while none would pass. So a deposit, lower fees or a window that moves on ends the stall with no new request. Only an accepted request ends a run.

Counting the answers in each signer's memory needed no new plan. But a signer derives answers only for its own clients, and a restart would forget them.

Under plan 7 the old behaviour stays. A full line of waiting or pending requests answers `undecided`, and is not counted.

**Tests.** `turned_away_test.go`, and `TestATreasuryThatTurnsRequestsAwayWithoutARecordIsStalledUntilItWouldNot`.
