# Every local user could read the admin port

A reader of the manual listed it among the known bugs.

**Cause.** Loopback was taken for a credential.

**Fix.** A process with no `token_file` makes a token. Probes need none, and get no reasons, which can name transactions. Closing `/metrics` too would silence every existing scraper's alerts at the upgrade. Metrics hold no id or payee, but changes in the sums give amounts away. So without the token they lack those three series.

**Cost.** Browsers need the token. Local users still see counts of requests.

**Test.** `TestByDefaultOnlyProbesAndMetricsNeedNoToken`, `TestWithoutTheTokenNoMoneyAndNoReasonShows`.
