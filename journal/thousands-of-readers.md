# Over 1,024 readers of balances crowded each other out

It was what remained of [an earlier fix](balances-of-many-keys.md). A signer watched at most 1,024 treasuries, so with more keys a reader lost its place between its two questions.

| option | verdict |
|---|---|
| Turn a new reader away, and evict no fresh one | On paper. Keys that poll renew their places, so a newcomer would never get one. |
| No bound but the second for which a watch lasts | On paper. One key could then lengthen every epoch. |
| **Each key keeps 16 places, whatever the others have** | Chosen. Past 1,024, only keys with more give way. |

**Cost.** The work of an epoch now grows with the number of listed keys that have read in the last second: about 0.3 ms for each 1,024 watches (`BenchmarkAnEpochWithAllBalancesWatched`, on busy cores of an AMD EPYC).

**What remains.** A key can crowd out its own reads.

**A wrong lead.** A tester's script with 1,000 treasuries seemed to fail again. It reported any error as a timeout, and its payout file lacked the column `payer`, which had become necessary. Its control failed too. [With that column](../experiments/finds/doors-05.patch) it passes.

**Tests.** `TestReadsByThousandsOfKeysLeaveAnothersFigures` and `TestBesideThousandsOfKeysANewcomerGetsItsFiguresAndAFloodGetsNoMore`.
