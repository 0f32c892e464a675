# Statuses waited for a backlog of deposits

**Found by** an independent tester of the storage. Three signers restarted behind 2.64 million deposits. A new request was paid in a second, but its lookups and resends timed out for 37 to 49 s, at a signer that said `ready`.

**Cause.** A signer [doubts its mark](lost-marks.md) after a start, until that has reached where the ledger's feed then ended. Since [the backlog is skimmed](deposit-backlog.md), that end is known at once, and the mark gets there only as the order applies it all.

**Fix.** The mark need only reach the last entry that had a spend. A forgotten attestation matters through the payments that it confirmed, and deposits confirm none.

The tester proposed to cap the doubt at the follower's room. That still leaves 500,000 events to apply, and release 0.3.0 could overshoot its room. It was not built.

**Test.** `TestStatusesDoNotWaitForABacklogOfDepositsAfterRestarts` fails without it. In the tester's script the errors now end after 0.4 s, in one run.

**What is left.** If a payment lies behind the backlog when three signers start, statuses of payments in flight wait until the order has reached it. That payment may have been called `confirmed`.

**Cost.** None.
