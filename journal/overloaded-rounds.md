# Cheaper rounds, saves and accounts at full load

**The problem.** Among 10,000 skewed treasuries at full load, the rate was 1.05 times release 0.6.0's, against an aim of 1.3.

```sh
quorate bench --answers=false --treasuries 10000 --skew 10000 --coin-skew 1e6 --total-coins 3000000 \
  --addresses 1000000 --duration 10s --signer-cores 1 --rate 24000
```

## How it was measured

The host was shared. One build paid 14,400 and 19,200 a second within five minutes, and a signature took from 18 to 29 µs. So a rate says little by itself, and two other measures were used:

- **The cost in signatures** is a signer's whole time over its time in libsecp256k1, by `perf` on all seven. It still moves by 7%, since a busy host slows arithmetic more than it slows waits for memory.
- **A mixed group** runs one build at four signers and another at three, by a script as `--program`. All apply the same epochs in the same seconds. That shows a change of 3%, but only one that leaves the plan's results alone.

## Where a core went

The cores were 99% busy. A request took 1.03 to 1.08 signatures at each of five signers. The load brings 55,000 deposits a second whatever is paid, and signing had 25% of a core beside those, and 39% once they had ended.

| part, before the changes below | % of a signer, over a whole run |
|---|---|
| libsecp256k1 and nonces | 32.6 |
| markers and signature hashes | 6.1 |
| the plan | 23.9 |
| saves, checkpoints and the store | 8.5 |
| Ed25519, links, the log and the loop | 14.7 |
| cosigner, follower and API | 8.2 |
| garbage and the scheduler | 6.1 |

No function of the plan had over 1.3%.

## Each change by itself

| change | gain |
|---|---|
| **Rounds lengthen, up to 40 ms, while quiet owners' new work waits for the cores.** They stayed at 10 ms for those owners' sake, who were waiting a second anyway. The pace is an eighth of that wait. A flood has a queue of its own, so it can't cause this. | 7% less cost, with rounds fixed at 25 ms, in one pair |
| **Checkpoints come after up to 16 MiB of payloads, and not 4** (plan 7). Each stores nearly every account. A restart replays up to four seconds of full load, in place of one. | 2%, in one pair |
| **Each step of an epoch fetches its accounts a few turns ahead.** A long epoch wakes over a thousand, which don't fit in the second cache, and the first fetch was wasted by the time of the fourth step. Votes fetch only the half of an account that they read, and deposits fetch their shelves. | 12% of the plan, in a mixed group |
| **A pool lists 2 KiB of changes, and not 512 bytes, before it stores its inventory** (plan 7). At 2,000 a second the larger heads cost about what the inventories save (computed). | Stowing fell from 1.6% of a signer to 0.7% |
| Quiet accounts are saved every 16 epochs, and early flushes follow long rounds. Each had hashed the busy treasuries' pages again. | Saves fell from 4.2% to 3.3% |
| A coin is cut out of its tray's bytes, and the tray is read only up to its shelf. Tills and lists of changes keep their memory. | About 1%, by the profile |
| While rounds are that long, signing takes steps of 128 inputs, and not 32. Each step pays for an inversion and a check of its markers. | Markers took a fifth less, or 1% of a signer, in a mixed group |
| An account's line is read in the epoch's last step, and the heap is sampled 16 times less often. | About 1% together, in a mixed group, which is within its noise |
| The HMAC of a marker takes four blocks and no allocation. | 0.4%, by the profile |

Beside `--flood 20000`, in one pair, the quietest treasuries' p99 was 120 ms with all of this and 117 without, at 16,900 and 16,200 a second. At 2,000 a second it was 25 and 28 ms, on the same CPU.

## Against release 0.6.0

Thousands confirmed a second, in turn, for 15 s with the data in memory and without `perf`. The last row of the table above came later. Every audit passed.

| case | offered | now | 0.6.0 | ratio | aim |
|---|---|---|---|---|---|
| seven signers | 32 | 19.9, 19.3, 19.0 | 15.3, 14.2, 15.3 | 1.30, 1.35, 1.24 | 1.3 |
| with backups | 32 | 17.6 | 13.7 | 1.29 | 1.3 |
| five signers | 32 | 15.3 | 12.9 | 1.19 | 1.3 |
| vector signing | 46 | 29.8 | 28.1 | 1.06 | 1.5 |

Runs of 10 s under `perf` gave 1.09 to 1.16 with seven, 1.31 with five, and 1.20 with vector signing. In those the cost in signatures was 1.22 to 1.36 times lower with seven, and 1.14 to 1.16 in the other two cases. So seven signers are about at their aim, and five and vector signing miss theirs. Three cores were not measured.

## What stops it now

With seven default signers, signing and its markers take two fifths of a core, and the plan with its saves a third. No step of the plan has over 2%, and allocating and collecting take a tenth, spread over fifty places. If all but signing were free, the rate would be 2.6 times today's (computed). Release 0.6.0 already had the markers' lanes with vector signing, so that case gains least.

With vector signing at 30,000 a second, the live heap is 400 MB under a goal of 580, and collecting takes 8 to 9%. A larger `memory_mib` should halve that (computed).

## What was tried, and left

| try | result |
|---|---|
| Profile-guided optimisation | In a mixed group the plan took 6% less, and all but signing 2% less. The build took 290 s of CPU. |
| Picks take a coin of the till up to 16 times the closest fit, and not twice | About 1%. It ties up larger coins. |
| Checkpoints after 8 MiB, and a write's buffer freed after each, to leave the collector more room | Collecting fell from 4.7% to 4.3%, and the store rose from 3.4% to 4.9%, in one pair. |
| Fetching a sender's policy ahead, and making a checkpoint's map at its last size | Nothing that a mixed group showed |
| Nonces from the lanes by default | Not built. It would save 2.5% (computed), and put [our own derivation](own-nonces.md) at every operator. |
| Skip the steps of an epoch for accounts with nothing but a deposit | Not built. It would save about 2.5% (computed), and only without a volume limit. Each new rule would have to remember the shortcut, or signers with different caches would derive different templates. |

**Wrong guesses.** We expected longer rounds to make the plan cheaper, since a busy account is woken less often. It got dearer, by about a tenth, until the steps fetched ahead. We also took a start with 10,000 a second for a warm-up. It was the deposits. And when signatures seemed a fifth slower than 0.6.0's, we suspected the lanes of lowering the clock. In a loop they changed nothing, while one idle vCPU took 27 µs for a signature and another 19. In a mixed group of both releases the gap was about 8%, which was not explained.

## On a quiet machine, and more memory

Two series against 0.6.0 ran on an idle host, with three cases at once and 24,000 a second offered. Between them, the default `memory_mib` rose from 900 to 1,400 on hosts that have it to spare. Each figure is the ratio of the medians of three runs.

| case | 36e78dc6, 900 MiB | f38a0205, 1,400 MiB |
|---|---|---|
| seven signers | 1.18 | 1.30 |
| with backups | 1.24 | 1.41 |
| five signers | 1.22 | 1.20 |
| vector signing | 1.10 | 1.22 |
| a backlog's time | 0.92 | 0.77 |
| with backups | 0.85 | 0.78 |

Not all of that is the memory. 0.6.0 itself was up to a tenth slower in the second series, and seven new signers paid 15,700 and 15,600 a second. The two builds were not timed in turn. A flat default of 1,400 was ruled out, since a host that was sized for 1 GiB could then run out after an upgrade.
