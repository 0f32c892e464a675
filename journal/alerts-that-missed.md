# Three alerts missed an outage, or invented one

**Found by** two testers, with Prometheus and the shipped rules.

| how it showed | cause | fix |
|---|---|---|
| No alert fired for a dry treasury other than the first. | No rule read `quorate_stalled_treasuries`, nor the metrics of paused treasuries and uncredited payments. | Each has a rule. |
| A deposit was frozen for an hour with no alert. | The rule compared two counts, so any deposit that came and was released hid it. | Signers export when the oldest was frozen. |
| A back end's Prometheus said for ever that a signer was down. | It scrapes none, and the rule fired on the absence. | The absence doesn't count where only gateways are scraped. |

The oldest frozen deposit is found by each signer's survey, and is no part of the plan. A pointer in the state would have needed a new plan, and an unbounded step when a long-frozen deposit is released. After a restart, the survey reads a treasury that has a frozen deposit from its first, at up to 6,400 a second.

**Tests.** `alerts_test.yml`, and `TestTheSurveyFindsTheOldestFrozenDepositAmongOthersThatAreReleased`.
