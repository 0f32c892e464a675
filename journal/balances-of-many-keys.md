# Over 64 readers of balances crowded each other out

It was what remained of [one requester holding up others](one-requester-held-up-others.md). A signer kept 64 treasuries' recent figures, so with more readers each lost its place between its two questions.

| option | verdict |
|---|---|
| Never evict a young watch | On paper. Readers who ask no second question would hold every place. |
| Keep figures only in the epochs that wake a treasury | On paper. A sleeping one's fee rate and volume move too. |
| Let clients agree on the money across epochs | On paper. It helps only quiet treasuries, and only new clients. |
| **Many brief watches, which store only changes** | Chosen. |

**Fix.** Up to 1,024 watches last a second each. At most 128 go on for five, as 64 did. The memory's bound is as before. My first version gave the lasting ones to the latest reads alone, which took a slow reader's away beside another key's flood.

With one key that read 1,000 balances in turn, its own `balance` took 7.5 s before and 0.5 s after (one run each, four cores).

**Cost.** An epoch with 1,024 watches takes 0.22 ms more (`BenchmarkAnEpochWithAllBalancesWatched`, AMD EPYC). Treasuries with volume in their window cost more, which was not measured.

**What remains.** The same, past 1,024 treasuries.

**Tests.** `TestReadsByManyKeysLeaveAnothersFigures`, `TestKeptFiguresAreThoseOfTheirEpoch` and `TestASlowReaderKeepsItsFiguresBesideAnotherKeysMany`.
