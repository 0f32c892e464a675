# Fewer rounds for a request

## The problem
A request waited half a round for a block, two more and a delivery for the order, one for the vote, and half a round and a delivery for its confirmation to be attested. With rounds of length T that is 4T on average. On seven one-core machines the p50 rose by 3.3 ms for each millisecond of T after the change below, and a round costs the same whatever it carries. So each round taken off the path can be spent either on the wait or on CPU.

## Options, measured
Seven one-core machines, 2,000/s, a million coins, 15 s runs in turn, rounds held at 5 ms. The base is commit 87647e7 with a few later ones. p50 / p99 in ms:

| | all up | again | two dead |
|---|---|---|---|
| neither | 30.3 / 38.7 | 30.3 / 39.1 | 31.5 / 40.3 |
| fast commit: seven supporters decide a slot | 24.9 / 34.7 | 24.9 / 33.9 | 31.5 / 41.9 |
| **forecast: vote on the likely epoch** | 25.5 / 34.7 | 24.9 / 33.5 | **27.9 / 36.3** |
| both, with the forecast another round earlier | 20.1 / 29.1 | 20.7 / 31.5 | 28.3 / 38.7 |

A signer used 19 to 22% of its core in all eight runs with seven up. The forecast's second plan is about one point of that.

The forecast stays: it is the one that also wins with two dead, and it leaves the commit rule alone. Both together are 5 ms better while all seven are punctual, or use about 10% less CPU at the same wait (7 ms rounds: 24.7 / 35.5, and 19% of a core). I gave that up for three reasons. It is unsafe at 3-of-5, so there would be two commit rules. Slots in flight at an upgrade would need a rule for which applies, and anchors reach across that line. And one slow signer turns it off. It is `experiments/variants/fast-commit.patch`, on commit c59c630, with both mends from the model and no such gate. It passed 1,000 simulated seeds. It was [built again](vouched-history.md#the-fast-commit) with the vouched rule, and is shelved with that.

## How to take a plan back
| option | why, or why not |
|---|---|
| Keep the guess applied, and reopen the state if it was wrong | A wrong guess costs a restart, which liars can cause. Worse, a dozen readers of the treasury would each have to know not to look meanwhile. Not built. |
| Two treasuries, one ahead | A wrong guess still needs a copy of 200,000 templates. Not built. |
| Vote at once, in a message of its own | It saves T less a delivery, and costs 42 more messages for each epoch, which is most of a round. Not built. |
| **Plan on trial, undo, and plan again when decided** | Nothing outside the treasury ever sees a guess. It costs a second plan, so it stops above 5,000 requests a second for each core. |

The forecast is a hash of the previous head, the epoch's blocks and the vote. My first thought was to send the plain vote early, which needs no new message. But an honest signer could then vote for two hashes in one epoch, and the argument that two chains can't both have five signers would be gone. Binding the blocks keeps it: one signer gives one result for one input.

## What went wrong
The first test of the undo compared a treasury that ran trials with one that didn't, over random histories, down to the stored bytes. It passed at once. I then took out each of the undo steps in turn, and 18 of them went unnoticed: the real epoch mostly overwrote what the guess had left. The test now hashes all reachable memory around a trial, by reflection, so state that is added later is covered too. Six steps still went unnoticed. One has its own test now; the others guard a value that a right plan sets again, or end a trial on a rare path.

## Bursts don't help
I expected that running a request's three rounds back to back, and then resting, would beat even pacing where a delivery is much shorter than T. On paper it doesn't. At the same number of rounds a second, the request waits longer for the burst and the confirmation for the next, so the mean is the same and the worst case is 6T against 4T.

## Rounds at leisure
A lone request also set off rounds for its ordered vote, its sighting in the mempool, the report of its confirmation and each deposit. No client waits for those. They now start after a pause, so most ride on the rounds of other requests, and a lone request waits for five rounds in all. The pause is 20 ms, and grows to 500 ms with the rounds that the process runs. It ends at once if a read, a wait for `submitted` or a request short of coins depends on them.

Three named scenarios stopped reaching their replay and copy, because their load no longer made enough epochs. Rewriting their traces would have hidden that. Scripted runs have no pause, and the seeds take turns with none, the least and the most.

## When the hosts are busy
An hour later the same machines were twice as slow, and 0.1.0 had a p99 of 97 ms on them. The traces showed why. Two or three signers stopped for 10 to 20 ms at a fixed phase of each 100 ms: their hosts were throttling them, though the machines themselves looked 70% busy. One round in twenty then had a slot in dispute, which holds up three epochs.

Many disputed slots were by a signer that was no longer stopped. It counted the pace from its own late block, so it stayed just at the edge of its peers' linger. Runs of 14 s at 2,000/s with rounds of 5.5 ms, about 1,500 each:

| | rounds in dispute | block to decision: p99, ms | whole wait: p99, ms |
|---|---|---|---|
| before | 56 | 36 | 76 |
| pace counted from the round's third block, if that is earlier | 26, 34 | 34, 35 | 68, 72 |
| the same, less a quarter of the pace | 46, 19 | 36, 32 | 77, 74 |
| **the same, and 40% of the pace while a slot is in dispute** | 32, 25 | 30, 27 | 78, 74 |
| the same as the second, with twice the linger | 9, 6 | 31, 26 | 82, 74 |
| fast commit and forecast, nine runs of 12 s | | 28 to 41 | 73 to 86 |

I kept the second and the fourth, with half the pace. They mend what they aim at, and the whole wait hardly shows it. Stage by stage, p50 / p99 in ms: into a block 3 / 11, the order 16 / 40, signing 3 / 21, the ledger 5 / 18, the attestations 6 / 15. Every stage is stretched by the same stops, so on such hosts only less CPU will help.

## The longest round
On one machine, capping rounds at 12 ms in place of 30 had won two saturated pairs. On the throttled machines, at 15,000/s offered, it made no difference: 14,707, 14,426 and 14,498 confirmed a second against 14,625, 14,280 and 14,896. It stays at 30.

An earlier series of these runs failed its audits, for 0.1.0 too, and one run stalled for 8 s. My script had begun the next run's ledger before the audit was over, and one signer had met the old ledger and never started. I threw that series away, and ran it again with a gap.
