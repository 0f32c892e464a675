# The last outside check

A tester who wrote none of the code listed the promises from the task and the manual, and wrote a new load and checker, which are not part of the project. They use only the commands, the HTTP API and the ledger's documented calls.

**Nothing was lost, paid twice or answered wrongly** in 14 judged runs with 511,997 requests. The thirteen short ones held every rule. **The soak of 66 minutes broke the limit of 10 s,** on an overloaded machine: the group stood for up to 13.3 s after restarts, and a call to the gateway took up to 30 s. Two of its votes to replace a member were also refused. Four more runs gave no verdict, through mistakes of the script.

## The promises

| promise | how the record is judged |
|---|---|
| One payment | Every output on the ledger is one request's payment, as it was sent, or its treasury's change. All answers give a request the same `txid` and `vout`. Other content under an id is a `conflict`. |
| One spend | No coin is spent twice, and every transaction that was ever shown as `committed` is on the ledger. |
| Nothing acknowledged is lost | Each such request is in the last history with the same number and content. All seven signers end with the same history. |
| Status only moves forward | No call shows less than any answer, event or webhook that had come before it began. `confirmed` never comes before the ledger's head has reached the transaction. |
| No quorum, no payment | Nothing that is first sent without a quorum is acknowledged or paid before the repair, and no signer says `ready`. |
| Within seconds of a quorum | No acknowledged request, no call to the gateway, and no gap between payments takes over 10 s. The clock stops only while the quorum, the ledger or that gateway is away, and runs from the start of the repair, so restarts count. |
| Refusals, cancels and reviews | Each refusal has its cause in the policy, the funds, a cancel or an expiry. `too_late` means paid. A reviewed request goes on only after an approval. |
| Treasuries | Their coins never mix. Sharing follows the policy. Fees are equal shares, within their bound. |
| Deposits | Each is credited once, with the true treasury, index, wallet and amount. |
| Events and webhooks | A stream that moves between signers has exactly the history. Webhooks are signed, true, complete, and in order within a treasury. |
| Books | A balance equals the events up to its cursor, and is never behind. The last balances, and 30 treasuries' statements, equal the ledger's coins. |
| Receipts | Each proves its results, under members no older than the last finished change. |
| Members and wallets | Five members signed each link of the chain of eras. The gateway's addresses equal those that the checker derives from it. Change goes to the present wallet. |
| Moves | They follow a vote, take old coins to a later home, and keep to the budget. No old coin of 90,000 satoshis or more is left. |
| Closing a wallet | The write-offs are exactly the credited coins that were left, within the vote's sum. No later deposit to it is credited, and the group spends nothing from it. |
| Operations | No process ends by itself, or sets its data aside. All seven are healthy within two minutes of a repair. Every command succeeds, with `audit` and `backup verify`. |

**Promised, and not checked here:** that no signer signs two templates, which can't be seen from outside; lying signers and wrong clocks; full or damaged disks; Bitcoin; buckets and the archive of old records; volume limits, pauses and changes of policy; rejections and screening; retirement, succession and salvage; upgrades; fleets; the libraries; and the figures for speed.

## The method

Seven signers with backups, a ledger that confirms after 300 ms, and a gateway ran as processes on one machine. A relay gave their links the [round trips of four sites on three continents](../docs/benchmark.md#layouts). Direct clients had no distance to any signer.

The load was about 90 new requests a second, or 55 in seeds 7007 and 7008, from two requesters, under five kinds of policy. It had copies, conflicts and cancels that raced at other signers, payments between treasuries, and deposits to old and new addresses. Two fifths of the batches went through the gateway. A client did not repeat an acknowledged request in order to get it paid, so a loss would stay visible.

| faults | |
|---|---|
| Processes | One to seven signers are killed, two to five are paused, or only five return. The ledger or the gateway is killed. |
| Links | A site is cut off, three are split from four, or two signers' links fail one way or flap. Held bytes then arrive late, or their connections break. |
| Data | One or two signers are wiped, restored from their backups, or put back on old copies. Two backups vanish for a while. |
| *Power* | All seven signers' ext4 images are shut down without a flush, and only five return at first. |
| *Disaster* | Every data folder is deleted. All are restored from backups, and five operators name the point and resume. |

**The machine was overloaded by other work throughout,** with a load average of 57 to 523. Ten milliseconds of work often took 30 to 100. Only seeds 7009 and 7011 had priority on their cores.

**The checker caught every doctored record:** 28 of 28 made from seed 7002, and 32 of 32 from seed 7013. They include a second payment, a coin spent twice, a lost request, a status that goes back, an early `confirmed`, a stall of 11 s, a missing webhook, and a write-off that is one satoshi off.

## Every run

The wait is the longest from an acknowledgement to `confirmed`, and the call is the gateway's longest. 8056ff16 and 4b2f6aec are drafts of 900dcc4c, which added `wallet close`.

| seed | commit | treasuries | load | requests | beside the other faults | wait, call | result |
|---|---|---|---|---|---|---|---|
| 7001 | 176e5dc2 | 200 | none | | | | No verdict: the script asked the gateway for index 0. |
| 7001 | 176e5dc2 | 200 | 74 s | | a new member, two wallets | | No verdict: the script's stream lacked `requester=*`. |
| 7002 | 176e5dc2 | 200 | 53 s | 4,638 | a new member and wallet | 3.0 s, 3.6 s | Held, after trace 3 |
| 7003 | 176e5dc2 | 1,000 | | | power twice, a lost member, disaster | | No verdict: the script copied a full stop into the point. `moved` refused it, and the group rightly stayed `restored`. |
| 7004 | 176e5dc2 | 1,000 | 133 s | 12,005 | the same, and another wallet | 7.7 s, 4.6 s | Held, after traces 4 and 5 |
| 7005 | 30db99b0 | 300 | 102 s | 9,939 | a new member and wallet, 313 moves | 4.8 s, 3.7 s | Held |
| 7006 | 8056ff16 | 300 | 130 s | 11,872 | the same with 365 moves, a closing, power | 6.8 s, 7.9 s | Held |
| 7007 | 4b2f6aec | 150 | 454 s | | as 7008 | | No verdict: the script voted for moves before there was an old wallet. That was refused, and it waited for moves until its time ran out. |
| 7008 | 373ac0e4 | 150 | 256 s | 14,102 | a lost and a willing leaver, three wallets, 880 moves, two closings, power twice, disaster during the moves | 7.0 s, 6.2 s | Held |
| 7009 | 373ac0e4 | 300 | 120 s | 10,936 | only the ledger, with calm spells | 1.4 s, 2.4 s | Held |
| 7010 | 373ac0e4 | 300 | 212 s | 19,166 | calm spells | 6.4 s, 6.2 s | Held |
| 7011 | 373ac0e4 | 300 | 109 s | 10,029 | the faults of trace 2, twice | 3.0 s, 2.4 s | Held |
| 7012 | 176e5dc2 | 3,000 | 233 s | 20,848 | the faults of trace 2, twice, and others | 7.7 s, 6.8 s | Held |
| 7013 | 414663af | 300 | 143 s | 12,645 | a new member and wallet, 389 moves, a closing, power | 4.1 s, 5.0 s | Held |
| 7014 | b105dd51 | 300 | 124 s | 11,058 | the same, with 353 moves | 4.0 s, 5.1 s | Held |
| 7015 | 6a37bea5 | 300 | 104 s | 9,369 | the same, with 281 moves | 4.9 s, 5.2 s | Held |
| 30776 | 698ea56c | 300 | 109 s | 10,005 | the same, with 354 moves | 4.0 s, 4.8 s | Held |
| 7100 | 176e5dc2 | 3,000 | 3,965 s | 355,385 | the soak: two new wallets, and an era with no change | 79.9 s, 30.1 s | **Failed:** time limits (trace 1), and two refused votes (trace 2). All else held. |

## The soak

It ran without a break on a shared disk, with 357 faults, 320,499 transactions, 90,694 deposits and 42,878 receipts. For 555 s there was no quorum or no ledger. Its commit is from before moves, closings and packed backups, so **only short runs cover those.** It replaced no member, and stayed below the two million requests at which the archive begins.

One signer was paused and cut off like the rest, but never killed, so that a leak would show. The other six were each restarted about 50 times. The figures are the median and the highest of samples 30 s apart, with sizes in MiB. `memory_mib` was 900.

| minutes | that signer: memory | open files | data | backup | the other six: memory | open files | data | backup |
|---|---|---|---|---|---|---|---|---|
| 0 to 10 | 273, 351 | 123, 222 | 50, 62 | 23, 40 | 221, 384 | 91, 265 | 46, 60 | 12, 31 |
| 10 to 20 | 354, 367 | 120, 195 | 79, 94 | 45, 65 | 237, 381 | 88, 228 | 63, 77 | 23, 52 |
| 20 to 30 | 404, 450 | 122, 228 | 95, 126 | 53, 73 | 258, 520 | 88, 264 | 70, 89 | 30, 63 |
| 30 to 40 | 402, 430 | 127, 174 | 86, 106 | 48, 70 | 264, 427 | 111, 301 | 74, 99 | 35, 54 |
| 40 to 50 | 411, 454 | 112, 184 | 117, 138 | 56, 85 | 245, 421 | 88, 206 | 83, 123 | 43, 77 |
| 50 to 60 | 432, 536 | 124, 198 | 106, 131 | 76, 121 | 261, 440 | 80, 188 | 87, 126 | 49, 85 |
| 60 to 68 | 452, 487 | 107, 153 | 123, 144 | 73, 127 | 253, 456 | 70, 146 | 96, 133 | 55, 75 |

Open files stayed level, and fell to between 35 and 42 at rest. The columns for the other six include two idle newcomers, which lowers their medians. **That signer's memory was still rising,** by about 50 MiB in the last 40 minutes. It stayed far below its target, so this run can't tell a cache that is filling from a slow leak. The gateway took at most 128 MiB and 1,098 files, and the ledger 162 MiB and 129 files.

## Traces

**1. Waits of over 10 s in the soak.** The limit was not changed, so these stand as failures.

| rule | over 10 s | what the record shows |
|---|---|---|
| The group never stands | After 4 of 44 outages that killed three to six signers, for 11.1 to 13.3 s | Three came in minutes 19 to 21, with a load average of 282 to 517. The recorder itself stood still for over half a second in each of the four. |
| The gateway answers | 702 of 112,056 calls; the longest got `timeout` after 30 s | 524 came in those same minutes, and 160 around three later restarts of most signers. Of the other ten episodes, seven had a request that lacked funds as their longest call. |
| An acknowledged request is confirmed | 2,409 of 338,344; p50 0.93 s, p99 8.0 s, longest 79.9 s | **The payments were not that late.** Leaving reviewed requests aside, none took over 10 s to reach the ledger. By the group's own `confirmed_at`, 252 took up to 12 s. The rest is the time until the recorder heard of it. |

For one requester, the recorder's only sure source was one stream of events, which it moved to another signer after 1.5 s of silence. That stream delivered nothing for up to 67 s, while reads took about 2 s. Probably it gave up each time before the first line, but it did not record those tries.

The last nine minutes had the largest state, a lower load average and the same faults, and broke no limit. That points to the machine and not to the group's age, but no soak on an idle machine has confirmed it.

**2. Two votes to replace a member were refused, though all seven signers were paying.** In the soak, `members propose` said that the change would stop payments, since only three members were ready, and the second time none. A signer says `catching-up` if it can't show within 1.5 s that it is level. Both times the order was up to 12 or 13 rounds behind the blocks, where 2 is usual. The second time that lasted 15 s at nine rounds a second, and balances took 2 to 2.6 s to read. The machine was not starved then: 10 ms of work took about 20. It followed a killed and a cut-off signer, five paused ones, two vanished backups and a killed ledger. Seeds 7009 to 7012 did not repeat it, and **its cause is unknown.** The refusals changed nothing, and the soak's script did not try again.

**3. 43 receipts failed in seed 7002.** That was the checker's mistake. It read a byte past a preimage that is only the fingerprint, which means the founders. All 539 pass once that is mended.

**4. The checker could not read the chain of eras in seed 7004.** The [format's page](../internal/core/receipt/README.md) had the rule for a link that changes no identity in the wrong table. Commit 6a8707bd mends the page.

**5. Six cancels seemed to have no cause in seed 7004, and one command failed.** Both were the checker's mistakes. It had counted only cancels that got an answer of their own, and a call that was cut short can still count. It now demands that the cancel was sent before the refusal was seen. And `moved` without `--to` exits with 1 after showing the point, since it records nothing. That run's longest wait came while only four holders of the old wallet were up, which is a [known issue](../docs/known-issues.md#changes-of-members).

**6. `TestPromisesHoldAcrossTwentyEras` failed once, at b7e929be.** It killed a signer just as a new era's disk was taking the last one's place, and then found no volume to damage. The signer itself finished the swap at its next start. The test now damages the incoming disk too.
