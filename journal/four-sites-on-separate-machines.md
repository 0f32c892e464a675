# Four sites on separate machines

## The questions, written before any machine was borrowed

Every figure across regions comes from one host, where relays stage the distances, seven signers share a disk, and a kill keeps the page cache.

1. Does the gain over release 0.6.0 hold when each signer has its own machine, whose one core also runs its kernel and network?
2. What happens when a whole site loses power under load, and returns?
3. At full size, with 10,000 a second offered and two signers dead, where does each machine's time go?

Nine machines answer those: seven one-core signers, a ledger node and a load host.

4. Do groups and ledger nodes still scale in a line, up to a million treasuries? That takes one, two and four groups, for a few minutes.

## The machines

Each signer had a virtual machine with one AMD EPYC vCPU and 4 GiB, and its backup in another file system of that machine. The round trips were those of `four-sites`. The ledger node and the load were beside the two signers in Virginia. Traffic went through a tunnel that ran on the signer's core. The processors differed from loan to loan, so only runs in turn compare. All loads have 10,000 skewed treasuries and 3 million coins, and every audit passed.

## A site loses power

At 2,000 a second, Virginia was cut off and lost its unsynced writes at 23 s, and came back at 53 s. The p99 is the quietest 9,000 treasuries', in ms. The new program is 176e5dc2.

| run | all up | the worst second at the cut | Virginia dead | as it returns |
|---|---|---|---|---|
| new | 845 | 3,000 | 973 | 1,050 |
| 0.6.0 | 2,099 | 5,100 | 1,370 | 1,741 |
| new | 666 | 2,000 | 1,050 | 1,024 |
| 0.6.0 | 1,664 | 2,700 | 1,357 | 1,587 |

The gain holds: 0.74 with the site dead, and 0.40 with all up. The first run's stretch with all up includes requests that the cut caught. The worst second should be at most twice the steady p99, which one run misses and the other just meets. I guess that the client pays for new connections to far signers, which relays on one host make cheap. I didn't trace it. Two more runs of 0.6.0 never began, by mistakes in my set-up.

## Where the time goes

The main job is a stream of single requests, so its phases are a request's stages. Both columns have five signers, with Virginia dead. The first is the second run of the new program above. The second is f34197c1 with 10,000 a second offered, from 100 to 470 s of a ten-minute run.

| | 2,000 a second | 10,000 offered |
|---|---|---|
| confirmed a second | all | 4,601 |
| a request's wait: typical, and slowest 1% | 0.80 s, 1.06 s | 295 s, over 600 s |
| the limit | 0.61 s: five messages between signers, two durable writes and 7 ms of work | 26,000 a second on a whole core: 30 µs to sign and 8 for the rest (computed) |
| measured over the limit | 1.3 typically, and 1.7 at the p99 | 5.7 times as slow |
| **Stages, in s: the middle signer, and the last of the five** | | |
| ordering | 0.40, 0.40 | 0.61, 0.68 |
| voting | 0.41, 0.41 | 0.69, 0.70 |
| signing | 0.20, 0.21 | 1.23, 1.25 |
| confirming, less the ledger's 1 s | 0.51, 0.55 | 0.88, 0.90 |
| **A signer's core, in percent: the least and the most of the five** | | |
| computing | 20 to 32 | 41 to 59 |
| in the kernel for the signer: sending and writing | 4 to 8 | 5 to 9 |
| the tunnel, and the rest of the machine | 8 to 17 | 11 to 20 |
| taken by the host | 0 to 7 | 1 to 18 |
| waiting for the disk | 1 | 0 |
| idle: waiting for peers | 36 to 67 | 2 to 40 |
| sent, and written to disk, in MB/s | 0.3 to 3.0; 5 to 7 | 2.8 to 6.6; 14 to 16 |

The stages are medians of the signers' smoothed gauges, read every 5 s. They overlap, so they don't add up to the wait. The shares are from the kernel's counters. With five machines the 90th percentile is the last one, and no signer finishes a stage much later than another, since each needs all five.

**At 2,000 a second the signers mostly wait for distance.** There were 7.2 rounds a second, and the distances allow 7.5. [What stops the wait](what-stops-the-wait.md) has the designs with fewer rounds.

**At 10,000 they are busy, and the last are last because their machines are slower.** Two had under 6% idle, and lost 30 and 34% of their cores to the tunnel and the host. Two others stood idle for a third of the time, waiting for those. With five signers nobody can take over a slow one's signatures. In a profile, signing had 38% of a signer's own time, and the plan 24%. The 22,000 deposits a second come whether or not payments keep up, so an overloaded group has less left for payments.

**What stands in the way** is therefore the cost of a request on the slowest core. An earlier loan with newer processors carried 9,100 to 9,900 a second for its first minute.

## A collapse under lasting overload

That earlier run, at 373ac0e4, sank to between 1,300 and 5,000 a second as its backlog grew. In the eighth minute three signers were idle for 24 to 37% of the time. One spent 12% of its time on calls, of which TLS handshakes were 5, and it had 2,048 unfinished connections. The client sent five times as many packets as at the start.

The Go client gave a lane to every treasury with 500 calls waiting, and hundreds had that many. Each lane kept offering its batch to signers that were full. Runs of 15 s never queue that much.

I staged it on one host, with 22,000 a second offered for 90 s. These are single runs, two at a time.

| client | confirmed a second during the offer | p99 of the quietest 9,000, s | of the busiest ten, s |
|---|---|---|---|
| a lane for each | 6,750 | 164 | 134 |
| 16 lanes, and the rest in the backlog | 9,700 | 156 | 65 |
| **and the backlog's turns go by calls, not by batches** | 9,850 | 125 | 159 |
| and no lanes while 256 treasuries wait | 6,100 | 96 | 174 |

The second row starved quiet treasuries: one turn of a busy treasury fills hundreds of batches. Its client also turned away 9,223 calls, since the backlog had only one treasury's room. The last row is fairest, but left the signers idle, and is in `experiments/variants`. Over the whole run, with the drain, all four paid 10,100 to 11,300 a second. In runs of 15 s the first and third gave 15,200 and 14,800, as means of four, which is within the noise.

In the ten-minute run above, calls then took under 2% of a signer, and no port ran out of connections. Its rate was no higher, on slower machines, so the gain shows only in the staged runs.

## Ten minutes on one quiet host

| commit, layout | a second with five | p99, s | a second from the return on | p99, s |
|---|---|---|---|---|
| 373ac0e4, one site, on a disk | 9,945 | 9.2 | 10,218 | 29 |
| f34197c1, likewise | 9,825 | 30 | 9,263 | 113 |
| 373ac0e4, `four-sites`, in memory | 9,959 | 7.8 | 9,548 | 33 |
| f34197c1, likewise | 9,796 | 28 | 9,233 | 100 |

Each pair of layouts shared a host, and the two commits had different hosts. **The later commit did worse, and I can't tell whether the host, the client's change or the new shares of upkeep did that.** All four runs had the same seed, and all fell behind after about seven minutes. Their transactions had 1.09 inputs, where short runs have 1.01. So I suspect that treasuries run out of large coins at that point, and each request then needs more signatures. That is the thing to trace next. One to 65 rows of the runs across regions ended without a final answer, and I didn't read their errors.

## From one group to a million treasuries

On one host, at 67148f2c, a group of 10,000 treasuries paid the 8,000 a second that it was offered. One of 250,000 paid 3,589. Loading accounts took half of a signer: 24% to derive their homes, and 16% to read their pages. A million treasuries in one group didn't take their opening coins within the benchmark's patience.

A deposit needs no home, so I tried deriving homes at their first use. Several tests compare two signers' outcomes down to their caches of markers, and one then failed. I dropped it untimed, since the fleet's target has only about 9,000 treasuries in a group.

On 36 machines, at d59e5566, each group had its own ledger node and load host, vector signing and backups. Two operators lost power before the load began. Each run offered its load for 40 s.

| case | confirmed a second | p99, s |
|---|---|---|
| four groups of 10,000, with 13,000 offered to each | 12,965, 10,518, 8,525, 12,832 | 3.1, 16, 32, 2.8 |
| the third alone, on the same machines | 8,046 | 33 |
| four groups of 250,000, with 2,000 offered to each | 2,009, 1,990, 1,958, 2,026 | 1.3, 2.3, 3.8, 2.2 |

So groups don't slow each other, and each goes at the pace of its slowest machine. A thousand machines make 111 such groups, which would carry about 1.2 million a second by extrapolation. That leaves no question for a larger cluster.
