# An independent check of the promises

## Problem
The benchmark's audit and the other tests share their authors, client and parsers with the product, so one misreading could sit on both sides. `test/promises` was written by a model that saw only the promises, the manual, the OpenAPI file and `--help`. The ledger's bodies are binary and specified only in code, so it uses `internal/ledger/remote`, known from its Go doc and from printing what it returns. It relies on that client and the ledger node for a true list of transactions.

## Choices
- **The payee's address holds the request's number.** Matching by the signers' txids would trust them. The price: two ids never have the same address and amount.
- **A direct test of linearizability.** Status only rises, so the first return and the last call of each status decide it exactly, in constant space for each request. A general search (porcupine) was not tried: it would need all of a run's 6.7 million statuses in memory.
- **Record first, judge afterwards.** Faults on real machines have known times only afterwards, and tests can plant violations in a record. The price is about 3 MB of disk a second.
- **Waits leave out outages, but don't start again after one.** Otherwise a schedule whose calm spells are shorter than the limit could never fail. The limit of 10 s was set before the first run.
- **Only requests first sent without a quorum must stand still.** Older ones may have their votes already.

## Runs
Local mode at 2,000 a second, two runs at a time on 18 shared cores of a 32-core machine whose load average was 20 to 80. Promises 1 to 5 held in all.

| seed | `--coins`, `--fault-length`, `--duration` | requests | longest wait outside outages | answers to `wait` that came early |
|---|---|---|---|---|
| 1 | 100000, 3s, 170s | 340,006 | 2.9 s | 314 |
| 2 | 0, 3s, 170s | 340,006 | 4.4 s | 206 |
| 3 | 1000, 1s, 100s | 200,012 | 2.5 s | 20 |
| 4 | 100000, 8s, 140s | 276,437 | 3.6 s | 8 |
| 5 | 0, 500ms, 120s | 240,003 | 3.4 s | 0 |
| 6 | 1000, 2s, 130s | 260,013 | 3.3 s | 126 |
| 1, after the fix | as above | 340,005 | 4.1 s | 0 |
| 6, after the fix | as above | 260,020 | 2.7 s | 0 |

**Found:** a signer that lost its quorum ended `wait=confirmed` early, with a 200 and an unfinished status. Fixed in f498dca.

**Wrong guess:** that opening coins would give payments with several inputs. Seed 1 spent exactly one coin in each, hence `--coins 0`, which averages 1.4.

## Can it fail on real processes?
Once, the episodes were replaced by one outside the fault model, at 200 a second: freeze the ledger, back up all seven signers, go on, kill the ledger, and restore all seven. The checker reported 550 acknowledged requests that were never paid, 547 committed templates that were not on the ledger, and broken lists, streams and balances.
