# Sharing capacity

**Problem.** Every queue was first come, first served, so a quiet requester waited behind a flood three times: for a block, for the limit on unsubmitted requests, and for signing. The aim was a p99 under 250 ms beside any overload, at over 90% of capacity, without changing what the treasury derives.

All figures are from `scripts/cases/neighbour` on a machine that was busy with other work, with a load average of 14 to over 100 on 32 cores. Rates moved by a quarter between like runs. `docs/fairness.md` has the commands and the final figures.

## Before

Three runs each, alternating with the final ones.

| flood | quiet p99, ms | flood, thousands a second |
|---|---|---|
| alone | | 21.7, 26.4, 22.4 |
| over twice the capacity | 2,458, 4,301, 3,021 | 24.9, 19.9, 22.3 |
| a payout file | 544, 518, 563 | 20.6, 19.6, 19.5 |
| in another group | 806, 602, 627 | 20.7, 21.7, 21.1 |
| with deposits | 4,915, 3,430, 3,251 | 16.8, 19.9, 20.4 |
| from 5,000 coins | 18,227, 17,203, 20,060 | 14.6, 16.6, 13.8 |
| of refusals | 416, 403, 576 | 71.6, 71.2, 70.3 |

## Two designs

Both have a lane for each requester at the intake.

| | quiet p99, ms | flood, thousands a second |
|---|---|---|
| One signing queue, kept to 2,500 requests (`experiments/variants/short-queues.patch`, which applies to commit dadfe97) | 214, 246, 259 | 22.6, 19.9, 17.4 |
| **A deep queue, with a lane for each requester** | 155, 883, 205 | 31.7, 23.4, 25.0 |

A short queue runs dry whenever a round is late, and its right length depends on the machine and the distance. Lanes need no such number. They are safe to reorder because a template spends only what the ledger has shown. The run with 883, and every other final run above 350 ms, fell in the four minutes in which I also had 200 groups tested on the same disk. I suspect its fsyncs, and did not trace them.

## Lanes were not enough

Single runs at over twice the capacity. Each row includes those above it.

| step | quiet p50 / p99, ms |
|---|---|
| before | 1,690 / 2,509 |
| lanes, and a flood dealt out over eight rounds | 278 / 461 |
| the signing worker lets the network in after each job | 190 / 358 |
| rounds paced at 15 ms, not 30 | 125 / 294 |
| 10 ms, and 192 inputs at work, not 512 | 112 / 259, 100 / 240 |
| a checkpoint for each MiB, not 4 | 141 / 275, 102 / 198 |
| all seven sign a quiet lane's templates | 102 / 192, 92 / 163 |

A request takes about eight rounds, so the length of a round was most of what was left. The short pace applies only while two keys are sending. It cost nothing that showed here, but rounds are dearer on small virtual machines, where I couldn't measure it.

I expected the tail to be signing timeouts. There were none. A trace showed all signers spending 50 to 100 ms on the same checkpoint, every 1.2 s. Smaller checkpoints shorten that and rewrite more. In one pair of benchmarks at full load, a signer wrote 2,375 bytes for each request against 2,039, at the same rate.

The poller matters because Go, on one thread, looks at the network only every 10 ms while any goroutine can run. The worker waits on a pipe of its own, which only a poll can wake.

## Queues that can't have lanes

**The plan's lines** are part of what the treasury derives. With 5,000 coins, the first version of lanes still left the quiet requester 5.9 s behind the flood in the line for coins. So the intake slows everyone as that line grows. A quiet requester fits in the trickle. The price is that a large file from a wallet with few coins is acknowledged as fast as it is planned, and no faster.

My first taper scaled the whole spare room, and gave 387 ms: seven signers saw an empty line at once, and each sent a full batch for four rounds. Scaling the rate below brought it to about 240.

**Refusals and repeats** need no signing, so no signing limit holds them back, and they filled every block. Quiet p99 was 227 to 691 ms. With a bound of 64,000 places a second it was 77 to 342 outside those four minutes. Refusals then run at 28,000 a second in place of 70,000, but only while another key is sending.

**Second looks** had a second from the call's start, so a batch that queued for longer never got one, and its client was told "undecided" for as long as the flood lasted. The time now runs from the first look, and the batch returns to the front of its lane.

## A bound that follows the rate

Once a refusal cost about 3 µs a place, the fixed 64,000 places a second left the signers four fifths idle. Single runs, with a flood of 200,000 refusals or 90,000 payments a second:

| bound while the group is shared | refusals a second | quiet p99 beside payments, ms | the same from 5,000 coins |
|---|---|---|---|
| 64,000 a second | 29,700 | 157 | not run |
| 3,000 a round | 123,600 | 203 | 314 |
| **64,000 a second, growing with the rate to 3,000 a round** | 120,000, 115,100 | 203, 208, 208 | 186, 205 |

With 3,000 a round from the start, three rounds' worth lands in the line for coins before any signer sees it grow. The quiet wait beside payments rose because the signers are now really full: a round takes 18 ms, not 10, when each message waits for a signing job.

One more run of the last design beside payments had a p99 of 3,477 ms, and the flood lost as long. I suspect the disk, which other work shared, and it didn't recur in six runs. Three of those, on cores that were shared too, gave 194, 291 and 326.

## On a busy machine

Each cell has three runs, on a 32-core AMD EPYC machine whose cores and disk were busy with other work (load average 20 to 85). Runs marked * fell in four minutes in which another test used 1,400 data folders on the same disk.

| flood | flags | quiet p99, ms | flood, thousands a second |
|---|---|---|---|
| alone, for the capacity | `--rate 60000 --alone` | | 27.8, 25.6*, 28.1 |
| over twice the capacity | `--rate 60000` | 155, 883*, 205 | 31.7, 23.4*, 25.0 |
| a payout file | | 394*, 1,498*, 187 | 22.3*, 17.2*, 24.4 |
| in another group of the processes | `--rate 60000 --groups` | 787*, 227*, 190 | 22.8*, 24.4*, 21.1 |
| with 60,000 deposits a second | `--rate 60000 --deposits 60000` | 1,267*, 192, 227 | 19.2*, 22.0, 19.0 |
| from 5,000 coins | `--rate 60000 --coins 5000` | 1,766*, 234, 243 | 22.1*, 26.0, 22.1 |
| of refusals for funds | `--rate 100000 --unfunded` | 678*, 118, 342 | 23.0*, 28.9, 27.9 |

On a quiet machine, commit df66436, from before the shares, gave the quiet requester a p99 of 3,277, 4,710 and 3,994 ms beside `--rate 60000`.

## Beside a flood in another group, with cheaper rounds

Pairs of 10 s runs at `--rate 60000 --groups`, with and without `--alone`, on a machine whose other cores were busy.

| when | the flood's share of its rate alone, % | quiet p99, ms |
|---|---|---|
| with slack for the monitor thread, and forecasts | 91, 85 | 82, 144 |
| half an hour of changes later, with a larger signing stock | 94, 98, 93 | 194, 162, 152 |
| commit 457921e, load average about 80 | 95, 88, 86 | 214, 221, 221 |
| the same with a quicker leisure, load average about 55 | 94, 94, 85 | 208, 211, 214 |

The wait holds in every run, and the share in seven of eleven. Runs alone differed by up to 18% among themselves, so the share needs a quiet machine to settle. Making the quiet group's rounds rarer would raise it, but the wait has no room left for that.
