# No documented alert fired for dead signers

**Found by** an independent tester of the operators' desk, in a real Prometheus: none of the nine alerts held with one signer dead, or with all seven.

**Cause.** Every expression needed a series from the signer itself, and a dead one has none.

**Fix.** Three more: the scrape fails, the series is absent, and a peer is not heard. The last works for an operator who scrapes only their own signer.

**Test.** `TestSomeAlertHoldsWithoutAnySeriesFromASigner` reads the table. The suite runs no Prometheus.
