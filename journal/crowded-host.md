# Groups that fill a host lengthen their rounds

**Problem.** Under overload, many groups on one host paid less instead of levelling off. A round costs the same whatever it carries. Each group set its pace by its own load, and never above 50 ms, so a few dozen could spend the whole core on rounds.

**Fix.** The process sets a least pace for all its groups (`signer/crowd.go`). It grows with the number of groups that make rounds, and with a pressure that rises while the cores are over 85% busy. It stops at 300 ms. The timeouts of signing and fetching rest on the pace, so they grow with it. Four groups for each core are exempt, or one flood would slow a lone neighbour. From 200 ms the log says that the host is short of CPU.

A fixed budget of rounds was rejected on paper: it would slow hundreds of quiet groups on a host that has CPU to spare.

## Figures

Twenty groups got 400 requests a second for 20 s, with `--skew 100`. Seven signers, the ledger and the load shared three cores of a very busy machine, so a signer had 0.3 of a core. Each row is one run, and every audit passed.

| design | paid a second, in each 5 s | worst p99, s |
|---|---|---|
| before | 174, 236, 253, 422 | 12.8 |
| at most 4 ms for each group | 193, 454, 186, 407 | 11.9 |
| at most 16 ms, from 90% busy; it swung in the unit test's model | 333, 418, 362, 455 | 2.3 |
| the same, rising slowly below 98% busy | 326, 171, 235, 687 | 9.3 |
| **from 85% busy, rising four times as fast as it falls** | 339, 416, 389, 425 | 1.4 |

## What is left

**A sudden, heavier overload still collapses at first.** With 700 a second offered, the twenty groups paid 76 a second for 6 s, and then 589, and one signer logged 33 stalls. Sixty groups on whole cores, offered 2,000, paid 415 and then 1,816 before, and 814 and then 1,648 with the third design. A profile was flat, apart from 13% for renewing the folders' seals. The cause was not traced.

**The return from an outage is not shown to be mended.** With the third design, 40 groups at 25 requests a second had a p50 of 1.3, 0.7 and 0.3 s in the three 5 s after the ledger's 8 s away. There is no good run from before to compare with. One pair of runs shared its cores with a test suite, and both timed out.
