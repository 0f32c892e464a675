# Moves and closings, tested from the manual alone

A tester, a model that had not read the source of the signers or the commands, ran 5-of-7 groups from the manual. Each group had backups in folders, and ran on one machine. *btcd* means one regtest node that all seven signers shared, at a depth of 3. Keys were locked with an age identity. Spends with old keys came from a small wallet written from the output of `charter reveal-key`.

No id was paid twice. Moves kept within their budgets. The first version of `wallet close` could lose more than its vote named, in the ways listed below.

## The runs

| commit | ledger | run | result |
|---|---|---|---|
| 7e72a79f | simulated | Set-up, the commands and the gateway, one signer stopped and one wiped | Passed |
| 7e72a79f | both | All seven replaced under load, with kills, a frozen process, a wiped disk, a restore, and a ledger's crash or reorganisations | 3,840 and 408 ids sent again, each paid once. 257 and 221 deposits, each credited once. Audits passed. |
| 7e72a79f | simulated | Moves in seven treasuries, with frozen coins, pauses, a volume limit, late deposits, restarts, a lost leaver and bad input | Budgets and books held. Findings 8 and 9. |
| 900dcc4c | simulated | That group, restarted on this commit | Its count of frozen coins went below zero, so it could close no wallet. The state came from an unreleased commit, and no fresh group did this. |
| 900dcc4c | both | A close, then late deposits, withdrawals to the old addresses, and spends with old keys | No halt. Findings 1, 2, 4, 5 and 9. |
| 900dcc4c | btcd | A close with a move in flight, all signers killed, a frozen deposit, too much coming in, and cancels | Passed |
| 900dcc4c | btcd | Old keys spend from an open wallet | The group halted, as the manual says. |
| 900dcc4c | both | Old keys spend from a closed wallet while two signers are away, and a third is then wiped | No halt. Finding 3. |
| 900dcc4c | both | After a close: all seven restored from backups, a lost leaver, and a salvage | Passed, but for finding 6 |
| 900dcc4c | btcd | Moves from eight wallets under load, a change of seat, reorganisations, and a close | The budget held, and the audit passed. The test's script sent some ids to two treasuries, so this run says nothing of repeats. |
| 90889001 | simulated | 45,800 coins written off in 60 of 302 treasuries, under load and kills | The sums were exact. |
| 90889001 | simulated | A close with too few holders and a waiting request; a close during a pause and a succession's close | Passed |
| 90889001 | both | A succession after moves, and a successor that closes wallet 0 | Late sweeps were not credited, as the vote warns. On the simulated ledger, redirecting the sweep mended that. |
| 90889001 | simulated | `fleet wallet move` and `close` in three groups | The moves ran. The close was rightly refused for too small a sum. |
| a1f2a8f5 | simulated | A sweep to a successor that has closed wallet 0 | Finding 7 |
| a1f2a8f5 | both | All seven replaced as above, then moves, then a close of seven wallets, under load and faults | 5,520 and 648 ids, each paid once. 279 and 235 deposits, each credited once. Audits passed. |
| a1f2a8f5 | btcd; 6 on the simulated | The steps of findings 2 to 6, 8 and 9 again | Fixed |
| a1f2a8f5 | btcd | Approving a close by its digest while a deposit is unconfirmed | Refused |
| a1f2a8f5 | simulated | The Go client's example after a close | Passed |
| a1f2a8f5 | btcd | Payments and a bump while moves are unmined, then a reorganisation | Passed. A payment of over half the funds waited for a block. |
| a1f2a8f5 | both | A signer's disk and backup rolled back to before a close, after old keys have spent | It caught up, and didn't halt. |
| 32331a21 | simulated | The steps of finding 7 again; a deposit to an old wallet with too few holders at work | Fixed. The move waited for the holders. |

## Findings

| | what happened | tried again |
|---|---|---|
| 1 | The Go client's events stopped for good at a write-off, and with them all webhooks of a gateway that posted transactions. | Fixed in 90889001 |
| 2 | A retired treasury swept a credited deposit of 5,555,555 satoshis to a closed wallet, after a vote that named 30,000. | The close is refused in a1f2a8f5. |
| 3 | Deposits of 7,000,000 satoshis that had two of three confirmations at the vote were never credited. | The close is refused in a1f2a8f5. |
| 4 | A withdrawal to a closed home was in no list, and the audit didn't count it as paid. | It is refused in a1f2a8f5. |
| 5 | After a close, nothing explained the gap between the audit and the statements. | The audit shows `closed` in a1f2a8f5. |
| 6 | A salvage called a closed wallet's late deposits `cleared`. | Fixed in a1f2a8f5 |
| 7 | `succession sweep` sent all funds to a successor's closed wallet 0, with no warning. | The close and the sweep are refused in 32331a21. |
| 8 | `members show` counted an unsigned move as done, and didn't say which treasuries held coins back. | Fixed in a1f2a8f5 |
| 9 | Both votes took `--treasury main.3`, and then applied to the whole group. | Refused in a1f2a8f5 |

Not tried: `succession move` to a successor that has closed wallet 0, the end of a budget's 24 hours, a child for a stuck move, backups in a bucket, and clients of release 0.6.0.
