# Health missed stalled treasuries

**Found by** a review of health. It was a known issue.

**How it showed.** After a restart, `quorate_stalled_treasuries` counted an empty treasury only once it was used again. A full volume limit or a run of refusals showed only for treasury 0.

**Cause.** The survey read only treasuries that an epoch had woken, and had a test of its own for funds.

**Fix.** After a start it reads every treasury once, 1,024 in each pass beside the woken ones. All are judged by treasury 0's test. One that lacks volume is read again when some comes free. A run of refusals is now the treasury's own, so a neighbour's request no longer hides treasury 0's.

**Cost.** A start loads each treasury once, at about 450 a second.

**Test.** `TestASurveyAfterARestartFindsIdleTreasuriesThatLackFundsOrVolume`.
