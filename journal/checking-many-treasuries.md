# The outside check of many treasuries, books and disks

The [outside check](independent-check.md) knew one treasury at one address, with no backup. By then the manual also promised separate treasuries, deposits that are shown once, cancels, reviews, statements, restores and full disks. Someone who wrote none of those features added checks for them, from the manual and the OpenAPI file.

## Design

| question | choice | why |
|---|---|---|
| Widen the old load, or add one? | A second load, `--treasuries`, under the same faults | The old judge owes its exactness to having one requester and one treasury: it sees every sequence, and ties each balance to them. A cancel also breaks its rule that no acknowledged request is refused. |
| How does the ledger name a request? | By address, amount and the treasury whose coins pay | So three treasuries can get the very same id and content, the case most likely to be taken for a retry. The judge follows each coin itself, and ignores the treasury that the ledger gives a spend. |
| How do disks get slow and full? | The check answers its signers' `fsync` and `statfs` through seccomp | A small file system needs root, and a hook would test another program than the one that ships. The cost is that `write` never fails, and that it needs Linux. |
| How do we know that the judge can fail? | A test doctors a true record in 42 ways | A story written by hand would need receipts, transactions and statements for three treasuries, and would share its author's misreadings. |

## What it found

No run showed a loss, a second payment or a wrong answer by the signers.

**The old check had stopped working.** Transactions had got events, which take up sequences even in a stream that leaves them out. The judge took the gaps for lost events, and failed every run. Allowing gaps would have weakened it. Its numbered streams now ask for transactions, and it holds their fees against the ledger.

**A slow disk in a bare quorum delays a pause past 1 s.** With two signers down, and 50 ms for each sync at a third that has a backup folder, a round took about 105 ms. A pause then took 1.8 s on quiet cores. The limit stays as it is, so a run with `--disks` can fail on it.

**A sound restore of the whole group logs `restored` as an error** for about 2 s, until the peers confirm the backups.

My own mistakes were to expect a charter's opening coins in the list of deposits, to read `too_late` as a refusal's code when checking a receipt, and to leave out `unavailable` as an item's answer on full disks.

## Runs

Others shared the machine's 32 cores. A run had five shared ones unless it says quiet, which means twelve of its own. The load average is that of the whole machine, at the run's end. The check itself grew between runs. Its two new tests also passed ten times in a row.

| commit | seed | flags | load | requests | longest wait | slowest pause | result |
|---|---|---|---|---|---|---|---|
| 0249887 | 914401 | `--rate 1000 --duration 100s` | 86 | 99,987 | 11.82 s | 1.11 s | The gaps; a wait and a pause too long |
| 0249887 | 914405 | `--rate 200 --coins 10000 --duration 100s --fault-length 2s --disks` | 66 | 19,503 | 5.68 s | 1.58 s | The gaps, `unavailable`, and slow pauses |
| 0249887 | 914406 | `--rate 100 --coins 100 --duration 10s --fault-length 1s --treasuries 6` | 101 | 964 | 2.68 s | 0.72 s | My mistakes on opening coins and `too_late` |
| 0249887 | 914402 | `--rate 1000 --duration 80s --upgrade-from 0.4.0` | 53 | 80,089 | 6.51 s | 0.92 s | The gaps |
| a draft | 914403 | `--rate 1000 --duration 60s --liars` | 62 | 61,190 |  | 1.91 s | I stopped it, once the gaps were known |
| 4e75e50 | 914407 | `--rate 300 --duration 120s --fault-length 2s --treasuries 12` | 76 | 34,565 | 4.85 s | 1.72 s | Slow pauses only |
| 4e75e50 | 914408 | `--rate 200 --duration 120s --fault-length 2s --treasuries 7 --disks` | 76 | 23,099 | 7.94 s | 1.76 s | Slow pauses only |
| 4e75e50 | 914410 | `--rate 300 --coins 10000 --duration 35s --upgrade-from 0.4.0` | 42 | 10,560 | 2.26 s | 0.56 s | held |
| 4e75e50 | 914411 | `--rate 150 --duration 50s --fault-length 2s --treasuries 8 --liars` | 48 | 7,283 | 2.17 s | 0.93 s | held |
| e64a480 | 914412 | `--rate 150 --duration 120s --fault-length 2s --treasuries 8 --disks` | 65 | 17,399 | 8.01 s | 2.98 s | Slow pauses only |
| c9f89fd | 914412 | `--rate 150 --duration 110s --fault-length 2s --treasuries 8 --disks` | quiet | 16,010 | 5.37 s | 1.79 s | Slow pauses only |
| c9f89fd | 914420 | `--rate 300 --duration 70s --fault-length 2s --treasuries 200` | 229 | 20,157 | 5.12 s | 2.66 s | Slow pauses only |
| c9f89fd | 914421 | `--rate 150 --duration 100s --fault-length 2s --treasuries 6 --link-delay 15ms` | 80 | 14,342 | 4.77 s | 0.56 s | held |
| c9f89fd | 914401 | `--rate 1000 --duration 100s` | quiet | 100,105 | 3.13 s | 0.22 s | held |
| c9f89fd | 914422 | `--rate 150 --duration 70s --fault-length 2s --treasuries 6 --log-flips 3` | 59 | 10,025 | 2.66 s | 0.59 s | held |
| c9f89fd | 914423 | `--rate 300 --coins 20000 --duration 100s --fault-length 2s --disks` | 58 | 24,418 |  | 1.19 s | Incomplete: I had expected a signer to stop whose backup alone had failed. A slow pause. |
| c9f89fd | 914424 | `--rate 300 --coins 20000 --duration 70s --copies` | 47 | 21,093 | 2.67 s | 0.57 s | held |
| c9f89fd | 914425 | `--rate 300 --coins 20000 --duration 70s --liars` | 74 | 22,600 | 1.28 s | 1.28 s | Slow pauses only |
| c9f89fd | 914426 | `--rate 300 --coins 0 --duration 40s --share-up-to 5 --upgrade-from 0.4.0` | 86 | 12,059 | 3.04 s | 0.60 s | held |
| 1137b75 | 914423 | `--rate 300 --coins 20000 --duration 100s --fault-length 2s --disks` | 72 | 29,222 | 4.44 s | 1.12 s | Slow pauses only |
| af46b3b | 914430 | `--rate 400 --duration 110s --fault-length 1500ms --treasuries 3` | 54 | 44,001 | 3.46 s | 0.67 s | held |
| 4fe419b | 914442 | `--rate 1000 --duration 60s --upgrade-from 0.4.0` | quiet | 60,077 | 2.73 s | 0.84 s | held |
| 4fe419b | 914446 | `--rate 500 --coins 30000 --duration 70s` | 73 | 35,082 | 2.29 s | 0.30 s | held |
| 4fe419b | 914444 | `--rate 400 --duration 80s --fault-length 2s --treasuries 50` | quiet | 30,680 | 3.44 s | 0.33 s | held |
| 4fe419b | 914443 | `--rate 500 --duration 50s --liars` | quiet | 26,258 | 1.23 s | 0.50 s | held |
| 4fe419b | 914447 | `--rate 300 --coins 20000 --duration 45s --copies` | 137 | 13,569 | 2.76 s | 0.44 s | held |
| 4fe419b | 914445 | `--rate 200 --duration 85s --fault-length 2s --treasuries 8 --disks` | quiet | 16,475 | 5.27 s | 1.84 s | Slow pauses only |

## The last check

Someone who wrote neither the product nor the checker repeated the check on new seeds, each once. The product's Go code is the same at all these commits. Two runs at a time shared ten cores, and most of the machine's load was on the others. Every run has `--rate 1000 --duration 80s`, unless its flags differ.

| commit | seed | flags | load | requests | longest wait | slowest pause | result |
|---|---|---|---|---|---|---|---|
| 8c9610c | 88101 | none | 279 | 80,083 | 5.33 s | 0.48 s | held |
| 8c9610c | 88102 | `--treasuries 50` | 282 | 76,752 | 3.93 s | 0.49 s | held |
| 8c9610c | 88103 | `--treasuries 8 --disks --rate 200 --duration 85s --fault-length 2s` | 263 | 16,486 | 6.60 s | 0.85 s | held |
| 8c9610c | 88104 | `--liars --treasuries 12` | 218 | 76,532 | 8.42 s | 0.81 s | held |
| 8c9610c | 88111 | `--treasuries 12 --fault-length 1500ms` | 135 | 76,733 | 4.92 s | 0.72 s | held |
| 8c9610c | 88105 | `--copies` | 99 | 80,092 | 4.32 s | 0.55 s | held |
| 8c9610c | 88106 | `--upgrade-from 0.4.0` | 80 | 80,091 | 3.12 s | 0.36 s | held |
| 8c9610c | 88107 | `--upgrade-from 0.3.0` | 81 | 80,095 | 3.41 s | 0.14 s | held |
| 54bbaa2 | 88108 | `--upgrade-from 0.2.0` | 72 | 80,091 | 2.94 s | 0.13 s | held |
| 54bbaa2 | 88109 | `--upgrade-from 0.1.0` | 77 | 11,488 | 73.21 s | 0.00 s | **Failed:** 0.1.0 lacks the calls |
| 54bbaa2 | 88110 | `--disks --duration 85s --fault-length 2s` | 75 | 79,606 | 4.22 s | 0.27 s | held |
| 54bbaa2 | 88112 | `--liars` | 66 | 81,992 | 1.97 s | 0.42 s | held |
| 54bbaa2 | 88113 | `--log-flips 3 --treasuries 12 --rate 300` | 65 | 23,031 | 3.05 s | 0.16 s | held |
| 54bbaa2 | 88114 | `--share-up-to 20 --coins 0` | 57 | 80,090 | 2.79 s | 0.20 s | held |
| 54bbaa2 | 88121 | `--upgrade-from 0.1.0` | 51 | 80,107 | 123.62 s | 0.21 s | **Failed:** 0.1.0's bugs, and my first patch |
| 54bbaa2 | 88115 | `--log-flips 3` | 51 | 80,107 | 3.26 s | 0.26 s | held |
| 67d86fe | 88116 | `--absence 30s` | 62 | 164,565 | 3.25 s | 0.43 s | held |
| 67d86fe | 88122 | `--upgrade-from 0.1.0` | 73 | 80,089 | 11.79 s | 0.32 s | **Failed:** 0.1.0's bugs, and my second patch |
| 67d86fe | 88123 | `--upgrade-from 0.1.0` | 100 | 80,079 | 2.76 s | 0.28 s | held, with the third patch |
| 67d86fe | 88117 | `--treasuries 300 --disks --rate 500 --duration 85s --fault-length 2s` | 121 | 40,655 | 5.97 s | 0.93 s | held |
| 67d86fe | 88118 | `--treasuries 20 --link-delay 15ms --vector-signing 4 --rate 500` | 100 | 38,454 | 3.51 s | 0.47 s | held |
| 652dfde | 88119 | `--rate 3000 --duration 60s` | 89 | 180,095 | 1.94 s | 0.20 s | held |
| 652dfde | 88125 | `--upgrade-from 0.1.0` | 86 | 80,071 | 3.25 s | 0.22 s | held, with the third patch |
| 652dfde | 88126 | `--treasuries 8 --disks --rate 200 --duration 85s --fault-length 2s` | 145 | 16,479 | 5.21 s | 0.28 s | **Failed:** the judge took change for a payment |

The races and faults did occur. Seed 88103 alone had 981 cancelled requests, 545 cancels that came too late, and 1,279 approved requests. All seven signers were restored from their backups five times, and disks were slow, hung, full and failing.

### The four failures

**Seed 88126 reported a second payment, and the judge was wrong.** A request paid 50,365 satoshis to its own treasury's home, at position 146. At position 1,586 another request was paid 57,552, and its change happened to be 50,365. The judge knew a payment only by its address and amount. The signers' answers and statements had both right.

A last output to the home, after others, now counts as change unless the request names it. On the ledger the two can't differ, and a statement that booked it as a payment would still fail. The same record then held, and the doctored ones are still caught. The seed was not run again.

The other three are upgrades from 0.1.0, which the checker holds to today's manual.

- **88109** used the checker as it is. Release 0.1.0 has no `receipts` parameter, so it turned every withdrawal away until the upgrade. Every answer that was judged wrong came from that release.
- **88121** used a patch that leaves that parameter and the streams out at old signers. **Release 0.1.0 paid six ids twice,** since it lets a key take a second name. The last was at 80 s, and the first signer was upgraded at 139 s. The 24 events that the streams then lacked match those six requests of the other name.
- **88121 and 88122** also met its other faults, all before the upgrade: transactions of 64 bytes, requests recorded in a pause, and a volume limit that ignores fees. Its answers have no `vout`, so the judge discarded them and, without the streams, counted long waits. I traced these two records by kind of violation, and not one by one.

The third patch fills in the fields that 0.1.0 lacks, and doesn't hold its balances against the events. It keeps the operators and the refills back until the upgrade. That is a weaker check of the old release, so it was not kept. `test/upgrade` has its own tests from 0.1.0.

### The second reading

| in the checker | finding |
|---|---|
| Only a signer whose own data had a failed sync must stop | Right, but the change also dropped the report of any other signer's end. That fails the run again, from seed 88111 on in the table. |
| The page of a signer that was frozen may say `unresponsive` | As strict as before. It still may not say `ready`, and every read must be refused. |
| All restart without the ledger, and are asked for the latest payments | With `--treasuries` this asked for nothing, and was over in 20 ms. It now reads the latest batches, and held in 88111. |

The manual also promised things that were neither checked nor [listed as gaps](../test/promises/README.md#promises-that-are-not-checked-here). They are listed now. The main ones are a requester's own limits, holds after a review, moving a backup, and other thresholds.
