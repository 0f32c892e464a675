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
