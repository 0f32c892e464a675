# A sweep or a return can't be sped up

This is still open. `TestASweepConfirmsDuringASpike` keeps its expected failure.

**Cause.** Each has one output, which is not the treasury's, so no child can spend it. A replacement would put one coin in two committed templates.

**Tried.** In `experiments/open/sweeps-keep-change.patch`, a sweep keeps as much change as a payment would for its child, unless that is over half. A later sweep takes what is left.

| run with the patch | result |
|---|---|
| `TestASweepConfirmsDuringASpike` | It passes. |
| `TestASuccessorTakesTheFundsAndPaysNoIDAgain`, on btcd | The audit fails with `stray_payment`, since it knows a sweep by its one output. This release's audit could learn the new shape, but that of 0.7.0 would report a theft at every succession. |
| `TestSweepsDontGoRoundACircle`, on btcd | 90 sweeps in place of 32, and fees took 2.4% of the funds, where the test allows 1%. Each change is a small sum of its own that goes round, with its own allowance of rounds. |

The patch also can't end the bug. The last sweep must leave nothing, so it has no change, and can be stuck with up to twice the cost of a child. And every sweep, of a late deposit too, would take a second transaction and the charter's depth in blocks longer, and a second release where the successor screens. That is a sure cost for a rare stall, so it was left out.

**Returns were not tried.** A child needs change and somebody's money. Change from the frozen coin would lie at the treasury's home, where the ledger and a salvage take it for clean funds. A clean input would tie the treasury's coins to the frozen one on the chain.

**What is left to try.** Whoever gets a sweep or a return holds the money, and can make the child. An ordinary wallet can do that today. A successor can't, since it spends no unconfirmed deposit. A stuck return no longer holds up payments, since [volume goes by template](volume-by-template.md).
