# A burst at an idle treasury takes one coin for each request

**The problem.** When five signers clear [a backlog](new-work-ahead-of-a-backlog.md), each signs every input, and that is over half of its CPU. Their cores are full from the first half second to the last. So the time falls only with the work, and part of that was needless: twenty requests that reach a small treasury together run it out of confirmed coins. They then took several small coins each, and split large ones for a demand that never came again.

All runs have `--backlog 200000 --duration 18s`, 10,000 skewed treasuries and 226,680 payments. The counts hardly change between runs. The times do, by a fifth, since the machine was shared.

| | inputs a transaction | splits | signatures a request |
|---|---|---|---|
| release 0.6.0 | 1.10, 1.11 | 9,161, 9,253 | 1.15 (computed) |
| before | 1.10 | 10,837 | 1.15 (computed) |
| A request with others behind it takes one unconfirmed coin in place of several confirmed ones | 1.03 | 10,393 | 1.08 |
| and splits a coin only if the ledger has none that can pay it | 1.01 | 7,287 | 1.04 (computed) |
| **both, but only in a treasury that has nothing in flight** | 1.03 | 6,874 | 1.06 |

**The fourth row broke a property.** A payment hung on the change of an old transaction that was stuck, though confirmed coins could have paid it. `TestNothingHangsBehindAStuckTransaction` showed that. In a treasury with nothing in flight, every unconfirmed coin comes from the burst itself. That condition also leaves busy treasuries, and so the rate at full load, as they were.

With the other changes since release 0.6.0, one pair cleared the backlog in 10.0 s against 13.5, and one with backups in 11.9 against 16.2. A later run alone took 13.1 s.

Like [spending planned outputs](spending-planned-outputs.md), it takes plan 7 and the simulated ledger. Bitcoin is unchanged.

**Tests.** `TestABurstTakesOneUnconfirmedCoinInPlaceOfSeveralConfirmedOnes` and `TestABurstSplitsNoCoinWhileItHasOneForEachRequest`.
