# Many treasuries on separate machines

## The questions, written before any machine was borrowed

Every figure for many treasuries comes from one host. There the signers share a kernel, loopback costs their pinned cores almost nothing, and a kill keeps the page cache. That leaves three questions which one host can't answer.

1. Does the p99 of 10,000 treasuries hold when a signer's one core also runs its kernel, disk and network? And how does one treasury's rate compare with 0.4.0 there?
2. What happens with throttled disks, and when power is really lost at peak, so that unsynced writes vanish?
3. Does the rate grow in step with the groups? A million treasuries on four groups timed out on one host, whose cores were overloaded.

The first two need seven one-core signers, a ledger node and a load host. The third needs four times that, for a few minutes.

## The machines

Each signer had a virtual machine with one AMD EPYC vCPU and 4 GiB. The ledger node and the load had four vCPUs each. Traffic went through a tunnel that took about an eighth of the signer's core, and the hosts took up to a fifth more. Machines differ from one loan to the next, so only runs in turn compare. Every audit passed.

## They showed a regression that one host had hidden

At 2,000 a second for 25 s, p50 and p99 in ms:

| commit | 0.4.0 in turn | one treasury | 10,000 treasuries |
|---|---|---|---|
| 5471245e | 50/92, 62/121, 61/113 | 76/170, 94/182, 88/192 | 117/230, 133/275 |
| the same, with `GOMAXPROCS=2` | | 104/195 | |
| 2ac1d044, on slower machines | 68/133 | 74/165 | 149/304 |
| 617c2520 | | | 100/203, 106/189 |
| the same, without the vote that went alone | | | 81/154, 78/133 |

On one host the first gap had been 3 ms, and I had taken it for noise. Here the kernel used a third of each core, and the signer sent 35% more packets than 0.4.0. I guessed that signing was starved, but ordering and voting had grown most. The causes were [a block that waited for its turn, and forecasts that travelled alone](block-before-the-turn.md).

The last two rows repeat the lesson. A vote that went at once, by itself, shortened the wait on loopback. Here it added a third, so it was removed. **A change that adds messages must be timed on separate machines.**

## From one group to four

At 617c2520, each group had 10,000 treasuries, 3 million coins, its own ledger node and its own load host, which offered 10,000 a second for 25 s. One run each:

| groups | confirmed a second | in all | times one |
|---|---|---|---|
| 1 | 7,148 | 7,148 | 1 |
| 2 | 7,008, 6,627 | 13,635 | 1.9 |
| 4 | 7,285, 6,588, 6,954, 8,143 | 28,970 | 4.1 |

So 1,000 such machines would carry about 800,000 a second, by extrapolation, with default signing and everyone up. The fleet's aim of 2 million with two operators down is out of their reach.

## A million treasuries

The four groups then created 250,000 treasuries each, which took one of them 55 s. Each was offered 2,000 a second for 60 s, and paid them all. The p99 was 1,626, 1,357, 2,099 and 640 ms, and one signer's peak memory 809 MiB. I did not profile it. A signer caches 16,384 accounts, so misses are my guess.

## The final figures, at f52e2cc0

These ran on a new loan of the same shape, whose processors had AVX-512 IFMA. An idle disk synced in about 1 ms. Each run offered its load for 25 s, on a new group. Every run is listed, and every audit passed. "10,000 treasuries" means `--treasuries 10000 --skew 10000 --coin-skew 1e6 --addresses 1000000 --total-coins 3000000`, and their waits are those of the quietest 9,000.

### In turn with 0.4.0

| load | figure | 0.4.0 | f52e2cc0 |
|---|---|---|---|
| 2,000/s, one treasury, 300,000 coins | p50/p99, ms | 53/101, 58/107, 56/102 | 65/122, 63/126, 62/117 |
| 2,000/s, 10,000 treasuries | p50/p99, ms | | 102/205, 90/173, 102/186 |
| 19,000/s offered, one treasury, 2 million coins | confirmed a second | 14,908, 12,753, 13,512 | 13,362, 13,917, 13,730 |
| 28,000/s offered, vector signing | confirmed a second | | 22,800 |

Three aims are missed here. The p99 of 10,000 treasuries is nearly twice its 100 ms. One treasury's p99 is 18% worse than 0.4.0's. And **the gain of 1.2 times in rate on one host does not show**: the means are 13,724 and 13,670. The runs of 0.4.0 differ by 17%, so a small gain or loss could hide in them. The offer was 1.4 times capacity, where I had meant 1.15.

Two signers were profiled for 10 s in the second pair at peak. The one that I read got about two thirds of its core in both programs, and signed for half of that. It allocated 2.2 million objects for 150,000 requests, against 0.4.0's 0.5 million for 118,000. I did not find where the gain goes.

### What a signer uses

These are the lowest and highest of the seven signers over the runs above, from the kernel's counters. Traffic includes clients and the ledger, but not the tunnel's wrapping. Syncs are the disk's flushes divided by two, as a probe's each made two.

| load | MB/s in | MB/s out | syncs a second | MB/s to disk | peak MiB |
|---|---|---|---|---|---|
| 2,000/s, 0.4.0 | 1.2 to 1.3 | 1.2 to 2.5 | 112 to 132 | 3.9 to 4.4 | 232 |
| 2,000/s | 1.1 | 1.1 to 2.3 | 103 to 111 | 3.9 to 4.1 | 268 |
| 2,000/s, 10,000 treasuries | 1.1 to 1.2 | 1.1 to 1.9 | 85 to 96 | 4.3 to 5.2 | 724 |
| peak, 0.4.0 | 4.2 to 5.5 | 4.2 to 9.5 | 35 to 37 | 11.9 to 13.6 | 571 |
| peak | 3.4 to 4.2 | 3.1 to 9.3 | 33 to 35 | 10.4 to 11.7 | 587 |
| peak, vector signing | 6.9 to 8.0 | 8.1 to 10.5 | 38 to 39 | 20.0 to 21.1 | 722 |

With default signing at peak, one signer sends about twice what the others do. At 2,000/s both programs now send 1,200 to 1,400 packets a second, so packets no longer explain the gap in p99.

### 10,000 treasuries under stress

One run each, at 2,000/s.

| case | p50/p99, ms | aim for p99 |
|---|---|---|
| two signers lose power, at 9.6 and 10.1 s | 139/262; the p99 was 291 until 8 s, 253 until 18 s, and then 224 | 250 |
| `--flood 10000` | 301/736, while the group confirmed 4,968 a second | 250 |
| 30 million coins on 10 million addresses | 118/218; a signer took at most 797 MiB of memory and 2.6 GiB of disk | 100 |

The first run was slow before its fault: the hosts took a tenth of two signers' cores. The loss itself showed no cost, and the longest pause was 116 ms. The flood misses its aim threefold.

### Power loss at peak

One treasury with a million coins was offered 13,000 a second. A loss of power dropped all unsynced writes, and closed no connection. One run each.

| who loses power | confirmed a second | longest pause | audit |
|---|---|---|---|
| two signers, for 10 s | 11,569 before, 9,533 without them, 10,866 after | 148 ms; 126 before the fault | 326,763 requests, each paid once |
| all seven, and the ledger node half a second later | 11,361 before, 10,123 from then on | 4.7 s, of which about 2.5 passed before they were started again | 324,259 requests, each paid once |

### Slow disks

The disks could only be capped in operations a second, which is not a steady delay. In a probe, most syncs stayed quick and some stalled for 80 to 100 ms. One treasury at 2,000/s, one run each:

| cap | 0.4.0: p50/p99, ms | f52e2cc0 |
|---|---|---|
| 1,800 at all seven | 64/122 | 79/154 |
| 900 at all seven | 70/133 | 66/130 |
| 180 at one, with five up | 330/704, at 1,982 a second | 339/768, at 1,955 a second |

At 1,800, syncs made back to back took 3 to 4.5 ms on average, but only 1 to 1.6 ms when 5 ms apart. At 900, signers still synced as often as with no cap. So neither row stands for a disk of 5 ms, and that aim remains untested on separate machines. At 180, the signer measured its syncs at about 50 ms, and set `quorate_disk_slow`. 0.4.0 kept up as well, so this cap does not bring on the collapse that a steady 50 ms does.

Full load does tell the two apart. With five up, 600,000 coins and 12,000 a second offered, one run each:

| program | disks | confirmed a second | longest pause, ms |
|---|---|---|---|
| f52e2cc0 | all quick | 9,258 | 165 |
| f52e2cc0 | 180 at one, whose syncs took about 65 ms | 10,235 | 745 |
| 0.4.0 | 180 at one | 6,888 | 543 |

The slow disk cost no rate that these runs can show, and the aim is to keep 80%. I take the higher figure for noise. Under 0.4.0 the cores stood idle for a third to a half of the time.

## The same size on one idle host

For comparison, 10,000 treasuries with 3 million coins had a p99 of 51 ms on one idle host at de2a76be, with the lone vote, and 60 over the first 5 s at f52e2cc0, without it. There two signers that had been dead for 10 s were ready 2.5 s after their start, by the log of one. The manual's runs with 30 million coins met a contended host, on which 0.4.0's own rate fell by a fifth between runs. I did not repeat them for a better draw.

One treasury there, in turn, had a p99 of 28, 35 and 32 ms at f52e2cc0, against 37, 34 and 30 for 0.4.0.
