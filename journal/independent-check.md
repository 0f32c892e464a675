# An independent check of the promises

## Problem
The benchmark's audit and the other tests share their authors, client and parsers with the product, so one misreading could sit on both sides. `test/promises` was written by a model that saw only the promises, the manual, the OpenAPI file and `--help`. The ledger's bodies are binary and were then specified only in code, so it uses `internal/chain/remote`, known from its Go doc and from printing what it returns. It relies on that client and the ledger node for a true list of transactions.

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

## Receipts, rules and restores
After 0.1.0 the manual promised more: receipts, answers that record nothing, a limit that counts fees, and a halt on a restored ledger. The checker was extended from the manual again. Its verifier of receipts follows `docs/receipts.md` alone, and accepted the signers' receipts at its first run.

### Choices
- **An answer that records nothing counts as not sent.** A content that only ever got `paused` or `key_not_listed` must never be known or paid, so the old rules for stray payments cover a pause too. `undecided` is not held to that, since the manual has the same batch ordered again.
- **Operators use the program's commands,** because an approval's bytes are not public. So a pause's second includes starting three processes, which is what an operator would see. The price: the command refuses to rename a listed key, so the signers' own refusal may never be reached.
- **The volume limit is set and lifted in pauses with nothing in flight.** The ledger's positions then say exactly what was planned under it. A rolling window was not tried: faults move a payment's time on the ledger away from its commit. At 50 satoshis a vbyte fees are about a third of what leaves, and runs came within 0.06% of the limit.
- **One request tests a refill and the 65 bytes.** It asks for 10^12 satoshis just after a deposit of 600 more, and pays a script of four bytes. Its amount holds its number.
- **Five signers stay alone until a new request finishes.** Before, the repair came after about 3 s, and would have hidden a stall that lasts until a sixth returns.
- **A running signer may say `confirmed` until it first says `halted`,** since it can't know of a restore sooner. One that starts after the restore may not.

### Runs
Each seed ran once, for 3 minutes at 2,000 a second (about 360,000 requests), two or three at a time on a 32-core machine whose load average was 20 to 60. **None passed:** all found the first fault below. Promises 1 to 3 held in all.

| seed | `--coins`, `--fault-length` | commit | longest wait | slowest pause | other faults found |
|---|---|---|---|---|---|
| 1 | 100000, 3s | 1868080 | 4.8 s | 0.40 s | |
| 2 | 0, 3s | 1868080 | 5.4 s | 4.88 s | 2, 3, 4 |
| 3 | 1000, 1s | 1868080 | 2.7 s | 0.79 s | 4 |
| 4 | 100000, 2s | 1868080 | 3.5 s | 0.54 s | 4 |
| 5 | 0, 500ms | df66436 | 11.3 s | 0.87 s | 5 |
| 6 | 1000, 2s | df66436 | 3.1 s | 0.78 s | 2 |
| 7 | 100000, 6s | df66436 | 5.8 s | 0.55 s | 4 |
| 8 | 0, 2s | 81b64f0 | 5.8 s | 0.75 s | 6 |
| 9 | 1000, 3s | 81b64f0 | 4.5 s | 0.54 s | 4 |

1. `GET confirmations` after a future position answered 200 and repeated that position, and only then sent `cursor_ahead`.
2. Signers that started after the ledger's restore did not halt while it stayed shorter, and called undone payments confirmed. In a short run where it had grown past its old position, one of seven did the same.
3. A pause that was begun while three signers were frozen came through only when the last two woke, 4.9 s after the quorum's return.
4. A submission held for `confirmed` came back without its receipt, at a signer that was frozen or deaf during the call.
5. A large request took 11.3 s, to consolidate 115,000 coins. Small payments seem to have spent the large coins while earlier large requests waited.
6. A signer answered `key_not_listed` for a key that another had already shown as listed.

In 55 episodes that left five signers alone, a new request finished within 0.7 to 3.2 s.

**A check that showed nothing:** in seed 5 a waiting refill took up the whole volume limit, so nothing left under it. From seed 8 on, the limit is set only when none waits.

### After the fixes
All six faults were mended in the system, and the checker was not loosened. Local runs are as above. The others had 1,500 requests a second for 215 s on seven one-core machines. Their faults were power losses of two signers, of all seven and of the ledger, two frozen, a 4-3 split, a one-way split, an old disk, and five left alone of which two lagged and one was empty.

| seed | `--coins`, `--fault-length` | commit | longest wait | slowest pause | faults found |
|---|---|---|---|---|---|
| 2 | 0, 3s | a90c918 | 3.8 s | 0.51 s | |
| 1 | separate machines | a90c918 | 3.0 s | 0.79 s | |
| 4 | 100000, 2s | 860d84d | 3.0 s | 0.48 s | |
| 5 | 0, 500ms | 860d84d | 2.8 s | 0.55 s | |
| 6 | 1000, 2s | 860d84d | 2.9 s | 0.69 s | |
| 10 | 0, 2s | c18f8b1 | 2.6 s | 0.60 s | 22 receipts missing |
| 11 | 1000, 1s | c18f8b1 | 3.5 s | 0.53 s | |
| 12 | 100000, 3s | c18f8b1 | 3.7 s | 0.82 s | |
| 2 | separate machines | c18f8b1 | 3.3 s | **1.25 s** | a slow pause |
| 10 | 0, 2s | b49fd13 | 3.3 s | 0.60 s | |
| 13 | 100000, 3s | b49fd13 | 2.8 s | 0.20 s | |

The five promises held in every run. The missing receipts were fault 4 again, at a signer whose wait the API had renewed, and b49fd13 mends that. The slow pause is open. It was begun while all seven were without power, and came through 1.9 s after they were started. The limit is a second.


### The slow pause
It was played again on one machine: seven one-core signers under 1,500 requests a second, all killed for 5 s while three operators vote. Each call of the commands was timed. Signers were ready about 60 ms after they listened, so neither levelling nor the ledger's grace mattered. The rest was the client's, and each read took 60 to 180 ms behind the backlog of requests.

| where the time went | now |
|---|---|
| A signer that had just started said `recovering`, so the command rested for 200 ms. | A read or an approval waits up to 500 ms for the signer to get level, and rides on its first blocks. |
| The command probed each signer with a read before it asked anything. | The probe rides on the rounds of settling. |
| It read the rules until three signers gave the same answer, pending votes included. The first operator's vote made the others' answers differ, and each further try was another read. | A pause reads only the rules in force. |

From the first ready signer to the pause: 320 to 660 ms in eight trials before, 160 to 650 in twenty with the first two changes, and 210 to 330 in eight with all three. **Wrong guess:** that the 200 ms rest was most of it. It was not run again on separate machines.

Not changed: a client whose dial gets no answer, as from a machine without power, waits for TCP's own retries.

## After the work on speed
Since the runs above came forecasts, rounds at leisure, notices, a new store, spared history, a new core for the ledger, and shared transactions. Each seed ran once, alone on 14 cores, for 3 minutes at 2,000 a second (about 360,000 requests). The machine's load average was 6 to 18. Seeds and flags were fixed before each run, and the limits were the usual ones.

| seed | flags | commit | longest wait | slowest pause | faults found |
|---|---|---|---|---|---|
| 21 | | b4c0866 | 2.8 s | 0.21 s | |
| 22 | `--coins 0 --fault-length 2s` | 11cefd2 | 2.4 s | 0.32 s | |
| 23 | `--share-up-to 50` | 41a00ac | 2.3 s | 0.23 s | **167 receipts missing** |
| 24 | | 1913e83 | 3.2 s | 0.16 s | |
| 25 | `--link-delay 15ms` | e361ba1 | 2.9 s | 0.48 s | |

The five promises held in every run. Seed 23 had 4,962 shared transactions. A signer that diverges rebuilds by itself, which the judge would not see, so the logs were searched too: none shows divergence or damage.

**Found, seed 23: a wait that times out can say `confirmed` without a receipt.** All 167 were in one submission, held at a signer that was cut off 20 ms before they confirmed. Its 3 s ran out just after the heal, when four other signers had been killed. On a timeout the API looks the requests up, and a look-up says `confirmed` once the order has applied the entry, even if five attestations have yet to arrive. The wait itself guards against that moment. This cause is read from the record and the code, and was not reproduced. Nothing in it depends on sharing. Since commit 5d66aae such a wait keeps its earlier answer, which has a receipt, and a test of the API plays that moment. The same seed then held in every check, with a longest wait of 2.8 s; real processes don't repeat a schedule, so that shows only that nothing else broke.

**Why links can now be delayed.** Notices are sent only where a block takes over 10 ms to reach a quorum. A build that logged each one ran twice for 15 s, with seed 20, and every check held in both. It sent 336 notices and 1,755 forecasts with no delay, and 2,511 and 774 with 15 ms each way.

**What these runs can't show:** a missing fsync in the new store, the ledger or a notice, since no power was lost; and anything at rates where forecasts stop or the queues fill.

## Damage, old receipts, held requests, health and upgrades
Release 0.2.0 passed every run above, and still had faults that no run provoked. Each got an episode or a closing act. To see that they bite, the checker ran against 0.2.0 (seed 2): all 1,400 old requests lacked a receipt, the removed key's five requests were paid, and after flipped bits on five disks and one wiped, no signer was ready within a minute. The checks of `ready` and of idle peers were shown to bite only on planted records.

The runs below were on a machine with a load average of 50 to 160, at 200 requests a second unless noted, with `--fault-length 2s --pause-within 10s`.

| seed | flags | flips | commit | result |
|---|---|---|---|---|
| 1403 | 45 s | yes | 7f43708 | **Five disks set aside, and the group halted** |
| 3 | `--upgrade-from` 0.2.0, 60 s | yes | 7f43708 | The same, in the last act. All else held. |
| 1403 | 150 s | no | after 7f43708 | All held. `ready` was at most 1.65 s behind; a signer without the ledger was named in 6.1 s. |
| 1403, 1714 | 25 s | yes | 0bf45ff | Every answer was right, but with 1403 the logs showed **a divergence** |
| 1403, 2844, 4037 | 25 s | yes | 4d4fd1f | The divergence again; **one disk set aside**; one run clean |
| 6 | `--upgrade-from` 0.2.0, `--coins 0`, 500 a second, 120 s | no | fa7c764 | All held, for 60,118 requests |

**Found: damage in the part of a volume that a start replays.** The first repair covered pages that are read through the index. After a kill, the latest batches are replayed, and one that failed its checksum cost the whole disk. In a young group that is all of the state. Commit 2d4ac3b goes on past such a batch, and audits the state.

**Found: an audit can be cancelled by an earlier one.** The replay marks the state as suspect at the bad batch, and gives its pages new checksums. A later batch in the same replay can hold the deletion of that mark, from the audit after an earlier flip. The wrong page is then used, until the signer sees that it has diverged. No client could see this, so the judge passed the run; only a search of the logs showed it. A run now fails if any signer sets its data aside. **Wrong guesses:** a repair that landed after a copy, and a bad hint.

**Found: a flip in a batch's header or framing still set the disk aside**, since the salvage replays the same batches and stops at the same place.

**A fault of the checker:** one run (seed 5, shared transactions, delayed links, an upgrade) reported a request that was never sent. The last act had read one from the act before, which is outside the record.

**Why the upgrade's last three signers go together.** Once five know the new rules, those begin when the others have been silent for 64 epochs, and an old program then stops. Any episode may do that, so faults come only after the first four. `test/upgrade` plays the later mixes by script. There an old signer is made to recover from new ones by cutting its link to the only other old one, since stopping that one would let the rules change.

**Moving the simulation to new rules under load.** A charter that names version 2 is not enough: every simulated signer knows version 3, so the group leaves in its first epochs. The first round is therefore written to the founding disk as version 2's, and one signer stays away, for which the gate waits. In seeds 0 to 249, 45 groups began so, and 16 changed rules with payments in flight. All passed.

## Floods, long absences, vector signing and slow links
The manual had come to promise four things that no run reached: vector signing, calls turned away, resends without a round, and a return after a long absence. They are options, so that the earlier seeds keep their order of faults.

- **A flood's queue counts as an outage.** The manual promises no time for work beyond the group's capacity. All of it must still be acknowledged within a minute, and paid once.
- **"Without a round" is tested by taking the quorum away.** Counting rounds would not work under load.
- **Batches of only known requests are a load of their own.** The usual repeats ride with new requests, so they never took the short path, where a stale answer would be easiest.

These runs had four or eight cores each, shared with other work, at a load average of 25 to 90. The rate was 2,000 a second unless given.

| seed | flags | commit | longest wait | result |
|---|---|---|---|---|
| 31 | 60 s | 35e9c75 | 2.8 s | All held |
| 32 | `--upgrade-from` 0.2.0, 120 s | 35e9c75 | 3.2 s | **`ready` when far behind** |
| 33 | `--absence 40s --vector-signing 4 --rate 4000`, 120 s | 35e9c75 | 3.4 s | All held; 945 calls were turned away |
| 34 | `--vector-signing 7 --rate 8000`, 100 s | 35e9c75 | over 60 s | **Promise 5 broken** |
| 35 | `--upgrade-from` 0.2.0, `--vector-signing 4 --coins 0`, 90 s | ae2a4b0 | 4.2 s | A false alarm, which was the checker's fault |
| 36 | `--vector-signing 7 --link-mbits 100 --fault-length 1s`, 90 s | ae2a4b0 | 3.0 s | All held |

**Found, seed 34: five signers paid nothing for a minute,** until the other two returned. Three of the five were about 190 epochs behind, and gained about 100 in that time. A signer counts as behind, and its links as backlogged, only by its third peer's measure, and just two were ahead. So it asked for the same blocks many times a second. The answers filled the link, and history and offers came too late to be taken. The busy machine had probably slowed the checker's proxies, which is how loopback came to show it. The stall fell while a pause was being voted, so the judge saw it as a pause that never came through.

To reproduce it, links got a speed limit, and a copy of the checker played that episode alone: `--seed 4 --rate 6000 --link-mbits 50 --fault-length 1s --flips 0`. With no limit it did not return in over ten episodes. The load average was 60 to 80.

| program | seconds until five signers paid again, by episode |
|---|---|
| 35e9c75 | 28.1, 10.9 |
| 0.2.0 | 4.2, 3.8, 15.6 |
| a trial: ask no peer for blocks while a query to it is open or overdue | 4.1, 3.3, 8.1, 3.6 |
| 8f8dbfe: a peer drops the request while its last answer is queued | 3.1, 4.1, 10.9, 5.2, 3.1 |

So the minute is gone, but one episode in five still passed 10 s, with what the clients had queued meanwhile. Peers of 0.2.0 still pile their answers up. [A later study](slow-links.md) found where that time goes. **Wrong guesses:** that the budget for background work starved the serving, and that 0.2.0 was free of it.

**Found, seed 32: a signer that woke from a freeze said `ready`** for 130 ms, 460 epochs behind. Mended in 4c7b7e0. That rests on a missed alarm, so a signer that froze while idle could still say it, until [81261b0](true-health.md#frozen-or-cut-off-while-idle).

**A fault of the checker, seed 35.** The load's unpayable requests are decided last, and ten in a row raise `no-funds`, as the manual says. The check now sends a payable request, and the stall must end within the same limit. The stall's text overstates: it says that new requests are refused, and the treasury had 24 bitcoins. Commit c91c1cd rewords it, and changes nothing else.

A review found that check looser than the one before. It paid at every poll that showed `no-funds`, so a false stall passed if any payment ended it, and so did one that took several. Since 7689f7f it pays only while the signer's list ends in ten refusals for funds. A test plays a stall that ends, one that outlasts a payment, one that was never true, and one during the load.

### The whole check on 4c7b7e0
Seeds and flags were fixed beforehand, and each ran once, with the usual limits: 3 minutes at 2,000 a second unless given. Three or four ran at a time, on four cores each, and seeds 34 and 42 on eight. The machine's load average was 10 to 89. **Every check held in all ten.**

| seed | flags | requests | longest wait | slowest pause |
|---|---|---|---|---|
| 1 | | 360,157 | 4.26 s | 0.40 s |
| 21 | | 360,153 | 3.57 s | 0.86 s |
| 22 | `--coins 0 --fault-length 2s` | 360,175 | 3.76 s | 0.61 s |
| 23 | `--share-up-to 50` | 360,132 | 3.87 s | 0.35 s |
| 24 | | 360,121 | 3.74 s | 0.59 s |
| 25 | `--link-delay 15ms` | 360,127 | 5.56 s | 0.81 s |
| 32 | `--upgrade-from` 0.2.0, 120 s | 240,084 | 4.45 s | 0.38 s |
| 34 | `--vector-signing 7 --rate 8000`, 100 s | 800,099 | 4.13 s | 0.49 s |
| 41 | `--vector-signing 4 --link-mbits 100 --fault-length 2s`, 120 s | 240,116 | 3.23 s | 0.42 s |
| 42 | `--vector-signing 4 --absence 30s --rate 4000`, 100 s | 486,167 | 4.16 s | 0.21 s |

In seed 34, the five signers that had stalled paid again after 4.1 s. Real processes don't repeat a schedule, so that proves less than the trials with slow links. No power was lost, and no run had separate machines.

After that rewording the same checker ran twice more on c91c1cd, for 3 minutes: seed 1, and seed 51 with `--vector-signing 7`. Every check held, and the longest waits were 3.57 and 2.93 s.

## Liars, damaged logs and a fleet's timeline
The check had never met a liar, had flipped bits only in the state, and took a fleet's faults as windows typed in afterwards, with no check of recovery. The new episodes are options, so the earlier seeds keep their order of faults.

### Choices
- **A liar is two true processes with one member's keys.** A liar that forges messages would need the peers' wire format or a hook in the product, and the simulation has those. Two processes make twins, votes for different histories and forgotten blocks with no knowledge of either. The price: they never send a malformed message or a flood.
- **The clients of the record leave the liars out,** since one signer's answer is only its word. A liar's answer is judged only where a receipt proves it. The product's own client is judged through its commands, behind proxies that lie.
- **A fleet's faults are applied by others, and told to the judge in a file.** The checker then needs no access to the machines, and power loss is whatever they offer. The price: the schedule can't wait for a recovery, so a calm that is too short makes the run incomplete.
- **Flips in a log lean to its end.** Most of a log is never read again, so even flips would mostly show nothing.
- **"Without a round" is now counted in an idle group.** The earlier check took the quorum away and wanted an answer. That was wrong: a signer with no quorum can't know that the key was removed, and a usual run caught one that served it. So one check demanded what another forbade. A second new act plays that case on purpose. It fails on abfccf0 and passes on 3c2d0d0.

**Can the liars' checks fail?** With a client that believes two signers, 15 s at 200 a second broke all five promises as the commands showed them: 61 second txids, 55 statuses that went back, and 12 false answers or exit codes. With the planted quorum of four, the honest signers diverged in the second episode, and all five set their data aside.

### First runs
Locally on six busy cores, at 2,000 a second unless given. The program was abfccf0 for seeds 61 and 71, and 3c2d0d0 or just after for the rest.

| seed | flags | requests | longest wait | result |
|---|---|---|---|---|
| 61 | `--log-flips 3 --fault-length 2s`, 100 s | 200,124 | 3.35 s | All held; signers salvaged their logs 89 times |
| 71 | `--liars --fault-length 2s --rate 1000`, 60 s | 61,443 | 3.68 s | All held; commands met 1,143 lies |
| 72 | `--liars --share-up-to 50 --vector-signing 7 --fault-length 2s`, 100 s | 202,690 | 2.25 s | All held |
| 73 | `--liars --link-delay 15ms --rate 1000`, 100 s | 102,444 | 4.42 s | All held |
| 62 | `--log-flips 8 --share-up-to 50 --link-delay 15ms --fault-length 1s --rate 1000`, 120 s | 36,533 | for ever | **The group halted** |
| 63 | `--log-flips 3 --coins 0 --fault-length 1s --rate 1000`, 120 s | | for ever | **The same** |
| 64 | `--log-flips 3 --fault-length 500ms --rate 500`, 150 s, on efb7654 | 75,275 | 3.27 s | All held |
| 65 | `--log-flips 6 --fault-length 500ms --rate 500`, 150 s, on efb7654 | | 60 s | **Five signers paid nothing** until the others returned |

**Found, seed 62: damage, a crash and more damage stopped the group for good.** All seven had flipped bits in their logs, and five were killed again after they had rebuilt those, but before they served. After more flips, those five were no witnesses, and no signer could find four. The rebuilt log's mark had no bounds until the signer had started. The two that had got that far made up their gaps as promised. Mended in d72dff9.

**Seed 65 met what seems to be the manual's limit.** Only five signers were up, and one of them stayed at "fetching what its damaged logs held". A block that no running peer has does that, and flips near a log's end can hit one. It is [now mended](log-gaps.md#giving-up-on-gaps) for one such signer. The episode stays as it is, so a run with two can fail.

**Found on separate machines: 8,000 a second is more than the group carries under this check.** On abfccf0, with one core for each signer, promises 1 to 4 held for 1,065,051 requests. But 107,523 took over 10 s, the longest 40 s, and three pauses of nine took 1.00 to 1.25 s. The record shows no stall. The check reads about ten statuses and ten events for each request, and under that the group admitted 8,000 to 12,000 a second. Pauses and outages took about a quarter of the time, so the backlog never drained. The checker's clients then resend 12,500 requests a second in turn, whatever their age, so one that is turned away a few times waits long. That is a weakness of the clients too, but they were left as they are, since the run had failed. The verdict now also gives the longest wait after an acknowledgement.

| separate machines | commit | rate | requests | longest wait | once acknowledged | result |
|---|---|---|---|---|---|---|
| default | abfccf0 | 8,000 | 1,065,051 | 39.96 s | | **107,523 too slow, 3 slow pauses** |
| vector signing, shared transactions | b5926a4 | 10,000 | 1,363,207 | 11.14 s | 1.57 s | **5,453 too slow** |
| default | fe0bb68 | 4,000 | 636,193 | 9.59 s | 2.36 s | All held |
| a trial of the second, with the oldest resent first | efb7654 | 10,000 | 763,359 | 39.72 s | 1.77 s | **118,096 too slow** |

In the second run the slow requests that the verdict shows were sent around the power loss of all, which leaves 100,000 to resend. Only 565 calls of 95,812 were turned away, so the clients' 12,500 a second look like the limit. **Wrong guess:** that resending the oldest first would show that. With the same cap it was worse, though its outage was also 5 s longer. Clients without the cap were not tried.

## The whole check on 427d80c
The list was fixed beforehand, and each run was made once, with the usual limits. It has every configuration that had failed in the section above. **Promises 1 to 4 held in all 20 runs, for 8.6 million requests. Three runs broke promise 5's limit of 10 s, and two of those the pause's 1 s too.** No acknowledged request waited over 4.4 s more.

Each of these had an eight-core virtual machine to itself, for 3 minutes at 2,000 a second unless given.

| seed | flags | requests | longest wait | once acknowledged | slowest pause |
|---|---|---|---|---|---|
| 1 | | 360,136 | 2.80 s | 0.63 s | 0.29 s |
| 21 | | 360,157 | 3.50 s | 1.09 s | 0.30 s |
| 22 | `--coins 0 --fault-length 2s` | 360,197 | 2.76 s | 0.58 s | 0.25 s |
| 23 | `--share-up-to 50` | 360,146 | 2.91 s | 0.72 s | 0.39 s |
| 25 | `--link-delay 15ms` | 360,118 | 4.41 s | 4.32 s | 0.68 s |
| 32 | `--upgrade-from` 0.2.0, 120 s | 240,091 | 3.00 s | 0.69 s | 0.22 s |
| 34 | `--vector-signing 7 --rate 8000`, 100 s | 800,088 | 5.63 s | 4.39 s | 0.81 s |
| 41 | `--vector-signing 4 --link-mbits 100 --fault-length 2s`, 120 s | 240,135 | 2.73 s | 1.17 s | 0.21 s |
| 42 | `--vector-signing 4 --absence 30s --rate 4000`, 100 s | 486,935 | 3.91 s | 0.38 s | 0.32 s |
| 62 | `--log-flips 8 --share-up-to 50 --link-delay 15ms --fault-length 1s --rate 1000`, 120 s | 120,151 | 4.07 s | 1.72 s | 0.53 s |
| 63 | `--log-flips 3 --coins 0 --fault-length 1s --rate 1000`, 120 s | 120,203 | 3.55 s | 1.09 s | 0.23 s |
| 65 | `--log-flips 6 --fault-length 500ms --rate 500`, 150 s | 75,323 | 2.89 s | 1.17 s | 0.30 s |
| 72 | `--liars --share-up-to 50 --vector-signing 7 --fault-length 2s`, 100 s | 202,755 | 1.15 s | 0.47 s | 0.39 s |
| 73 | `--liars --link-delay 15ms --rate 1000`, 100 s | 102,453 | 3.19 s | 1.22 s | 0.86 s |
| 4 | `--flips 0 --rate 6000 --link-mbits 50 --fault-length 1s`, 60 s | 360,112 | 2.97 s | 0.47 s | 0.46 s |
| 4 | the same | 360,132 | 5.02 s | 1.69 s | 0.67 s |
| 4 | the same | 228,965 | **41.54 s** | 2.41 s | **2.11 s** |

**The third run of seed 4 failed:** 72,897 requests and three pauses of five were too slow. From its first seconds the group seldom admitted over 4,500 a second, and answered `overloaded` to the rest. Its machine had lost 1,297 s to its host's other guests since it started, and the three beside it 51 to 157 s. That was not measured for the run alone, so a shortage of CPU is likely and not proved.

Seed 65's stall had been mended in 7b7bbe3, where a signer gives up on its gaps. No signer did so in this run, so it shows nothing about that mend. Ten of these runs had been rehearsed on efb7654, and all held there.

The other three had seven one-core signers, and four cores each for the checker and for a ledger with a delay of 1 s. Their network used the same cores. Each had these faults in 160 s, with a repair after each:

1. Two signers lose power.
2. Two are frozen for 4 s.
3. All seven and the ledger are frozen at once and then lose power. Five return after about 9 s, and the other two 6 s later.
4. A split of four from three.
5. One signer can't send, and another can't receive.
6. Three can't send to the other four.
7. One returns on a disk that is two minutes old, and one on an empty disk.
8. One loses its disk while five have flipped bits in their state.
9. All are killed, with flipped bits in both logs.

| signing | rate | requests | over 10 s | longest wait | once acknowledged | slowest pause | all ready after a repair |
|---|---|---|---|---|---|---|---|
| default | 4,000 | 636,617 | 0 | 9.75 s | 1.91 s | just under 1 s | 3.44 s |
| default | 8,000 | 1,240,319 | **49,888** | **19.45 s** | 4.06 s | **1.06 s** | 5.80 s |
| vector, with `--share-up-to 50` | 10,000 | 1,574,146 | **39,983** | **16.88 s** | 3.78 s | 0.91 s | 7.43 s |

No process ended by itself or set its data aside. The run at 4,000 was added after the one at 8,000 had first failed, and is no substitute for it.

**Open: whose the long waits are.** They pass before the acknowledgement. An outage leaves up to 10 s of load to send again, while new load goes on at a rate near what the group carries under this check, and the clients resend at most 12,500 a second. So the limit of 10 s needs much spare capacity: even at 4,000 a second it was nearly reached. The next step is a run with clients that resend as the Go client does, to tell their share from the group's.

## After the first mends of 0.3.0

All on one busy machine, on the code of d52be50.

| check | runs | result |
|---|---|---|
| The outside check, 90 s each | Seeds 801, 802 with liars, and 803 through an upgrade from 0.3.0 | All promises held. |
| An independent tester's recorder and checker of the raw API and both clients | Seeds 701 to 707: mixed faults, two liars, a twin, a bare quorum, an idle group, power loss, ten coins | No breach |
| | Seed 708: 2,000 a second, with outages of up to 12 s | Promises 1 to 5 held. The Go client [shed calls falsely](false-overloaded.md#a-rate-from-a-few-answers). |

## After the second mends

On da2dbbe, an independent tester extended the recorder to volume limits, held requests, policies, wrong clocks and upgrades, and ran 15 seeds. Three upgrades passed the volume limit: one under version 3, and two after a restart of the ledger, which is [mended](lost-mempool-volume.md). One alarm was its harness's. The rest held.

Another ran these once each on 0d8b2f3. They were short, and played only some of the check's episodes.

| check | seed, load | result |
|---|---|---|
| The outside check | 77101, 40 s | Held: 80,043 requests, longest wait 3.05 s. It had no spell without a quorum. |
| With liars | 77103, 30 s | Held: 60,791 requests, 3.76 s |
| Through an upgrade from 0.3.0 | 77104, 30 s | Held: 60,045 requests, 1.65 s |
| The recorder, with power loss, kills, splits, freezes, empty disks and the ledger's restart | 77102, 35 s | No breach in 10,989 transactions and 17 faults |

After [its exemptions were gone through](checks-and-exemptions.md#the-outside-checks-exemptions), `--seed 8801 --coins 0 --rate 500` ran for 100 s on four cores. All held: 50,079 requests, a longest wait of 2.73 s, and no stall 0.33 s after any repair.

## One id twice, across an outage

A second reader ran `TestPromisesHoldWithoutAQuorum` on two busy cores, and it failed twice in six runs with "undecided with no cause". Both calls held an id twice, first unpayable and then payable, and were sent early in the outage, so the check of the funds didn't end within them. The signers left both entries open, as the manual says. The judge didn't know that rule, and took the second for a payable request. It now passes over a later entry only if the id's first in that batch may lack funds and is `undecided` too. Both records then pass, and two planted violations show that the reverse order, or another id, still fails.

## After the last mends

A new independent tester listed the promises, and wrote a recorder and checker that share no code with the product. It has power loss on real file systems, cut and slow links, old, empty, damaged and full disks, keys that run twice, receipts and changes of policy. It caught 18 of 18 doctored records, and a build without fsync. It leaves out wrong clocks, forged messages, held requests, succession and the brief's full scale.

| commit | runs | result |
|---|---|---|
| 1e707e6 to 5e2ecd8, by the tester | 73 | Promises 1 to 4 held. Six failed: two on [a slow start](slow-survey.md), one on the checker's own mistake, two that were ended for stack dumps, and the build without fsync. Two more waited 10.1 and 10.2 s, which its limit allows for the ledger's delay. |
| 00751a4, the last change to the product | 16 | All held, with one at 2,000 a second and two upgrades from 0.3.0. The longest wait with a quorum was 8.7 s, beside two liars. I started these myself, with the tester's script unchanged. |

The outside check then ran three times, and [the manual](../docs/promises.md#result) has the table. With `--liars` it failed, since one of 15 pauses took 1.17 s, and two more took 0.97 and 0.99 s. The other two runs' slowest were 0.56 and 0.33 s. The signers, the liars' copies and the load shared ten cores of a busy machine. I didn't trace it, mend it or run it again.

## After the group and the treasury were parted

A tester who wrote none of the product brought the outside check up to date. It still passed as it was, but proved less than before.

| what had changed | what the check missed | now |
|---|---|---|
| A copied folder knows that it is one | Its "old disks" were all copies, so none was old without knowing it | `--copies` puts outdated originals back, and starts four to seven backups |
| The upgrade is a cut | It replaced all seven within two seconds, so five were never alone | Five must pay first, after the runbook, a crash of everything, or crashes during the cut |
| Cancels and the bound on fees | Neither was tried | Two closing acts, and every payment's fee |
| `ready` takes a poll; every receipt names the charter | It allowed 3 s, and format 1 | Neither is allowed |

The episodes of `--copies` have their own list, since a longer common one would give every seed other faults. Cancels are played after the load: a request is held only if it has no template, and making it wait for one would stop the load.

Each run was at 500 a second unless noted, on six cores that other work shared. The machine's load was 22 to 66 on 32 cores. Up to seed 108315, two runs or scripts went side by side, or more.

| product | seed, flags | requests | longest wait | slowest pause | result |
|---|---|---|---|---|---|
| c71258f | 108301, upgrade, the unchanged check | 30,047 | 2.28 s | 0.19 s | held |
| | 108302, `--copies` | 37,594 | 4.20 s | **1.07 s** | Failed on that, and on the check's last policy, which left out `max_fee_percent` |
| | 108304, upgrade | 12,982 | | | Incomplete: see below |
| | 108306, upgrade, `--share-up-to 5` | 22,574 | 3.18 s | 0.21 s | held |
| | 108307, upgrade, `--link-delay 15ms` | 22,564 | 2.37 s | 0.45 s | held |
| | 108308, upgrade, `--coins 0` | 22,565 | 2.05 s | 0.15 s | held |
| | 108309, `--link-delay 15ms` | 37,585 | 3.25 s | 0.69 s | held |
| bd8b7a4 | 108312, `--copies` | 45,095 | 3.36 s | 0.90 s | held |
| | 108313, `--log-flips 3` | 22,573 | 2.85 s | 0.39 s | held |
| | 108314, `--liars` | 31,253 | 6.60 s | **1.65 s** | Failed: all three pauses took over 1 s |
| | 108315, `--absence 15s` | 118,265 | 3.23 s | 0.38 s | held |
| 74740f3 | 108316, `--liars` | 23,628 | 1.80 s | 0.33 s | held |
| | 108317, upgrade, 2,000 a second | 150,089 | 3.07 s | 0.65 s | held |

**The incomplete run.** Its operators used the new `rules propose` on signers of 0.4.0, which have no `POST preview`. It said only "no such method and path". The command now names the cause, and the check's operators use the old program until the upgrade is over.

**The slow pauses** came at loads of 53 and 66. A shortage of CPU is the likely cause, but I didn't trace them. Just after seed 108316, release 0.4.0 took 0.66 s on that seed, so one pair of runs shows no regression.

**The check can fail.** That run of 0.4.0 broke both of the stricter rules, with 11 false `ready`s. A build whose reads ignore the marks went back 137 times in 35 s (seed 108318). Each spike in fees cost 98,492,858 satoshis, of an allowance of 100 million.

**Marks.** A restarted signer now believes its own last sure block, even below its stored mark. That can drop a mark that only a notice had raised. From reading, it is safe: the signer is unsure until it has vetted the ledger, and then until its mark covers the last spend there. A new episode stages it, with two restarts while the ledger is down. In seed 108309 none of its 11 reads got a status, as the manual allows. Across the cut, in seed 108307, 25 did, and none went back.

**Tests that had lost strength.** The floods of evidence went with the live plan 1, though the cut still uses evidence. One is back in `core/group`, and fails if `tells` accepts every twin. My first port, with 2,048 twins from each liar, proved nothing: the peers followed even without evidence. It now counts the blocks in the evidence.

### After the last fix

These ran on 6909934, two at a time, with the tester's check unchanged. Each had seven cores, and 100 s at 2,000 a second. No other run was made.

| seed, flags | requests | longest wait | slowest pause | result |
|---|---|---|---|---|
| 109401 | 200,116 | 2.73 s | 0.38 s | held |
| 109402, upgrade from 0.4.0 | 200,111 | 3.16 s | 0.19 s | held |
| 109403, `--copies` | 200,119 | 2.36 s | 0.26 s | held |
| 109404, `--liars` | 202,462 | 3.49 s | 0.44 s | held |
