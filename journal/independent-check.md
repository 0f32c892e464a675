# An independent check of the promises

## Problem
The benchmark's audit and the other tests share their authors, client and parsers with the product, so one misreading could sit on both sides. `test/promises` was written by a model that saw only the promises, the manual, the OpenAPI file and `--help`. The ledger's bodies are binary and were then specified only in code, so it uses `internal/ledger/remote`, known from its Go doc and from printing what it returns. It relies on that client and the ledger node for a true list of transactions.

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

## After the last fixes
The same flags and limits, with two new seeds whose flags were chosen before any run. The load average was 18 to 51. The two commits build the same program, byte for byte. Seeds 1, 2, 4 and 6 used the checker of e8edbd7, and the rest that of 5470186, which differs only in how it picks ports.

| seed | `--coins`, `--fault-length`, `--duration` | commit | requests | longest wait outside outages | verdict |
|---|---|---|---|---|---|
| 1 | 100000, 3s, 170s | e8edbd7 | 340,015 | 2.8 s | Promises 1 to 5 held; **`api/wrong-answer` 107 times** |
| 2 | 0, 3s, 170s | e8edbd7 | 340,007 | 6.0 s | All held |
| 3 | 1000, 1s, 100s | 5470186 | 200,014 | 2.0 s | All held |
| 4 | 100000, 8s, 140s | 5470186 | 276,991 | 3.5 s | All held |
| 5 | 0, 500ms, 120s | 5470186 | 240,011 | not judged | **`5/failed`**, and so incomplete |
| 6 | 1000, 2s, 130s | 5470186 | 260,017 | 2.4 s | All held |
| 7 | 0, 2s, 120s | 5470186 | 240,012 | 2.4 s | All held |
| 8 | 100000, 1s, 120s | 5470186 | 240,012 | 2.2 s | All held |

**Found, seed 5: a signer on an old disk doesn't recover.** Signer 5 was restored to epoch 6185 at 73.4 s. It logged `catching-up` at that epoch for 61 s, with six ready peers connected, while the group went from epoch 10899 to 22888. It began no snapshot. Five peers had last taken snapshots at epochs 7998 to 11038 and one at 5256, so only one could hold the history that it needed, and a replay takes three. Signer 1 was restored at the same moment to epoch 3081, before all those snapshots, and took a snapshot within 2 s. **Wrong guess,** from the logs alone: that one peer with the history keeps a signer from turning to a snapshot. The fix, ac9e8c9, names another cause: the signer had asked for a snapshot at an epoch over a minute ahead.

**Seed 1: a port was taken.** All 107 were a plain-text 404 from signer 6's address, between 35.1 s and 37.1 s. That signer was killed at 31.3 s and its log starts again at 40.0 s, so some other process answered; which one is not known. 5470186 makes the checker claim its ports. A second run of seed 1, with that checker, was stopped after 45 s of load, because seed 5 calls for a change to the program. It counts for nothing.

### With the fix
Each seed ran once with the same flags, on the program of ac9e8c9 (built at f1d0a1e) and the checker of 5470186. The load average was 11 to 20, lower than above. Seeds 2 and 4 were left out for lack of time.

| seed | requests | longest wait outside outages | verdict |
|---|---|---|---|
| 1 | 340,002 | 3.1 s | All held |
| 3 | 200,001 | 1.8 s | All held |
| 5 | 240,016 | 1.7 s | All held |
| 6 | 260,016 | 2.3 s | All held |
| 7 | 240,002 | 2.2 s | All held |
| 8 | 240,009 | 1.9 s | All held |

A seed doesn't fix the processes' timing, and seed 5 had also passed before it failed. So this pass alone is weak evidence of the repair; ac9e8c9 adds a test of its own.

## Can it fail on real processes?
Once, the episodes were replaced by one outside the fault model, at 200 a second: freeze the ledger, back up all seven signers, go on, kill the ledger, and restore all seven. The checker reported 550 acknowledged requests that were never paid, 547 committed templates that were not on the ledger, and broken lists, streams and balances.

## On separate machines
Seven one-core signers, a ledger with a delay of 1 s, and the checker, at 2,000 a second. Power loss here drops unsynced writes. Each run had power loss of two signers, of all seven and of the ledger, a 4-3 split, and one signer restored while another was wiped. Each record was judged with the faults' real times.

| commit | requests | further faults | verdict | longest wait outside outages |
|---|---|---|---|---|
| 1eae5ca | 409,801 | one-way cuts, two frozen | every check held | 3.7 s |
| 6a94ef7 | 412,963 | one-way cuts, two frozen | every check held | 4.3 s |
| ac9e8c9 | 255,509 | none: the freeze came after the load had ended | every check held | 3.7 s |

In the last run the split took 35 s to apply and 12 s to heal, so all of that counts as an outage, and none as surely without a quorum.
