# Clients said overloaded for an outage that was over

**Found by** an independent tester of the clients. After 300 withdrawals had waited through 30 s without the ledger, Python shed 11 of 20 calls that had 20 s to spare. The others were paid in 1.2 s.

**Cause.** The outage went into the usual time to a confirmation, and a shed call adds no sample that could correct it. Go had the same sum. Python's time to an acknowledgement took in a loss of the quorum likewise.

**Fix.** A new call expects no longer a wait than some call is having now. If the ledger is truly slow, the calls that wait soon show it. A batch that waited through an outage is no sample.

Bounding each sample, as was proposed, doesn't do: on paper, 300 samples of twice the estimate still multiply it by a hundred.

**Cost.** With a slow ledger, the first moments of a burst are let in on too low an estimate.

**Tests.** `TestNoCallIsShedForAnOutageThatIsOver`, and Python's `test_no_call_is_turned_away_for_an_outage_that_is_over`.

## A rate from a few answers

A later run of the same recorder, at 2,000 a second, had 1,537 calls with 40 s to spare shed just after a split of 1 s. By the code, a few answers on each side of so short an outage passed for the group's rate. The gauge now also waits for 500 answers. `TestAFewAnswersAroundAShortOutageAreNoRate` shows that cause. That seed and a new one then passed, but on a less busy machine, so they prove little. A very slow group's blind start is longer for it.
