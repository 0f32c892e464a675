# Full size on separate machines

## The questions, written before any machine was borrowed

On one host a kill keeps the page cache and every write, and a signer's core runs no network stack of its own. So three questions need separate machines.

1. When all seven one-core signers lose power at 2,000 requests a second, at full size, do payments resume within 5 s, and does every request end within 10 s?
2. What do five one-core signers carry for ten minutes, while the other two return?
3. What is the smallest machine on which five hold 10,000 a second?

Nine machines in four sites answer those: seven signers, a ledger node and a load host.

## The answers

1. **In two power losses of three.** Payments stopped for 5.3, 3.9 and 4.5 s, and the longest waits were 10.6, 9.0 and 8.6 s. So the first missed both figures.
2. **They carried 6,200 a second,** with a p99 of 3.7 s. They kept up with 10,000 for one minute, but a second such run fell to 7,700. No rate between those was tried.
3. **Two cores and 8 GiB.** The p99 over ten minutes was 2.3 s, where 3 s is required and 1 s is the goal.

Each case is one run of commit 16580f4d, with default signing. Every run that reached its end passed its audit.

## The machines

There were two loans of virtual machines. Within a loan, all nine had the same processor.

| loan | a signer | processor |
|---|---|---|
| first | one core, 4 GiB | AMD EPYC, family 26, model 2 |
| second | two cores, 8 GiB | AMD EPYC, family 25, model 17, which is older |

Virginia, Washington and Ireland had two signers each, and Tokyo one, with the round trips of `four-sites`. The ledger node and the load host stood in Virginia, with four cores each. In the ten-minute runs both were idle for over 70% of the time. Traffic went through a tunnel that ran on each machine's own cores, so a real network would cost less. Such machines can differ by a factor of two from loan to loan.

Each backup was in another file system of its signer's machine. A power loss dropped the unsynced writes of the data, but not those of the backup.

The group had 10,000 skewed treasuries, and 30 million coins on 10 million addresses. The coins went in before the distances were set.

```sh
quorate bench --dir fleet --treasuries 10000 --skew 10000 --coin-skew 1e6 --addresses 10000000 --total-coins 30000000 \
  --ledger-delay 1s --rate 10000 --duration 600s --start $start --mark 10s=steady --mark 480s=return
```

That was the second loan's only run. The first loan's runs followed each other on one group, with `--total-coins 10000 --addresses 100000`. So their new deposits went to only 100,000 of the addresses.

## All seven lose power

They lost power three times in each run, about 50 s apart, and were started again at once. The pause and the wait include the time down. `serving` and `ready` count from a signer's own start, and are the first, the middle and the last signer's. All figures are in seconds.

| load | down | pause | longest wait | `serving` | `ready` |
|---|---|---|---|---|---|
| 2,000 a second, three tenths in bursts | 1.2 to 1.4 | **5.3** | **10.6** | 0.8, 1.1, 1.7 | 3.5, 3.7, 5.5 |
| | 0.8 to 0.9 | 3.9 | 9.0 | 0.8, 0.9, 1.0 | 2.8, 3.2, 4.1 |
| | 0.8 to 0.9 | 4.5 | 8.6 | 0.6, 0.9, 1.7 | 3.0, 3.3, 4.7 |
| required, and the goal | | 5, 2 | 10, 4 | | |
| 8c0cb01c, on other machines | | 14.3 | 26.5 | 5.5, 7.8, 10.3 | about 12.5 for the first |
| 5,000 a second | 1.0 to 1.2 | 5.6 | 21.2 | 1.2, 1.8, 2.6 | 4.0, 4.4, 5.6 |
| | 0.9 to 1.1 | 6.5 | 20.7 | 2.0, 2.6, 3.2 | 5.2, 5.7, 6.6 |
| | 0.9 to 1.0 | 6.1 | 19.4 | 1.2, 1.9, 2.8 | 4.9, 5.1, 5.7 |
| 8c0cb01c, on other machines | | 19.3 | 100 | 3.3, 4.6, 14.4 | about 16 for the first |

The release was not run again on these machines, so part of the difference may be theirs. Before the first power loss, the p50 and p99 were 0.45 and 0.81 s at 2,000 a second, and 0.70 and 1.34 s at 5,000.

At 2,000 a second, the middle signer now serves after about 1 s, and is ready 2.3 to 2.6 s later. The longest wait is 4 to 5 s longer than the pause. [A crash under load](a-crash-under-load.md) computes a limit of 1.3 s from the start until the first payment. The pause less the time down was 3 to 4 s.

## Five signers

The two in Virginia were dead. In the ten-minute runs they started again at 480 s, and each copied 1.2 GB of state.

| cores | offered | for | confirmed a second | p50, s | p99, s | longest, s | p99 before and after the return, s | the two are ready after, s |
|---|---|---|---|---|---|---|---|---|
| one | 10,000 | 60 s | 9,915 from 10 to 59 s | 1.9 | 4.2 | 4.9 | | |
| one | 10,000 | stopped at 120 s | about 7,700 from 10 to 110 s | | | | | |
| one | 6,200 | 600 s | 6,199 | 1.3 | 3.7 | 10.2 | 2.2, 5.3 | 79, 82 |
| two | 10,000 | 600 s | 9,968 of 9,987 | 1.3 | 2.3 | 5.0 | 2.4, 1.6 | 43, 62 |

The figure before the return leaves out the first 10 s. In the third row, the two had also missed the two runs above it.

This is the p99 of the worst second in each 30 s, in seconds.

| from, s | 0 | 30 | 60 | 90 | 120 | 150 | 180 | 210 | 240 | 270 |
|---|---|---|---|---|---|---|---|---|---|---|
| one core, 6,200 | 2.5 | 2.9 | 2.4 | 1.9 | 1.8 | 1.9 | 2.0 | 2.0 | 2.2 | 2.3 |
| two cores, 10,000 | 3.3 | 1.7 | 1.7 | 1.7 | 1.7 | 1.7 | 1.7 | 1.7 | **4.8** | 1.9 |

| from, s | 300 | 330 | 360 | 390 | 420 | 450 | 480 | 510 | 540 | 570 |
|---|---|---|---|---|---|---|---|---|---|---|
| one core, 6,200 | 2.4 | 2.4 | 2.3 | 3.3 | 2.2 | 2.2 | 3.0 | 4.0 | 4.4 | **9.4** |
| two cores, 10,000 | 1.8 | 2.4 | 2.0 | 2.0 | 2.7 | 2.5 | 1.8 | 1.7 | 1.5 | 1.7 |

On one core the return is the worst part, and its worst second came after both signers were ready. On two cores the waits fell with the return. Neither bold figure was traced.

## Where the time goes

The shares are from the kernel's counters, in percent of the whole machine: the least and the most of the signers that were up. The first column is from [an earlier loan](four-sites-on-separate-machines.md), with 3 million coins.

| | f34197c1, one core, 10,000 offered | one core, 10,000 offered, 10 to 110 s | one core, 6,200, 10 to 480 s | two cores, 10,000, 10 to 480 s |
|---|---|---|---|---|
| confirmed a second | 4,601 | about 7,700 | 6,203 | 9,985 |
| the signer, computing | 41 to 59 | 51 to 58 | 43 to 46 | 35 to 45 |
| the kernel, for the signer | 5 to 9 | 7 to 10 | 6 to 8 | 5 to 8 |
| the tunnel, and the rest of the machine | 11 to 20 | 18 to 20 | 14 to 18 | 6 to 13 |
| taken by the host | 1 to 18 | 5 to 11 | 2 to 8 | 1 to 4 |
| waiting for the disk | 0 | under 1 | under 1 | 1 to 2 |
| idle | 2 to 40 | 1 to 16 | 20 to 35 | 31 to 52 |
| the signer's own time for a request, µs | | 75 to 89 | 79 to 86 | 79 to 108 |
| that over the limit of 38 µs | | 2.0 to 2.3 | 2.1 to 2.3 | 2.1 to 2.8 |
| the typical wait, s | 295 | growing | 1.32 | 1.31 |
| that over the limit of 0.61 s | | | 2.2 | 2.1 |

Both limits were computed for that earlier entry, and not for these processors. The first is 30 µs to sign and 8 for the rest, or 26,000 a second on a whole core. The second is five messages between signers, two durable writes and 7 ms of work.

These are the signers one by one. Each cell has computing, the kernel for the signer, the rest, the host, the disk and idle, in that order.

| signer | one core, until 480 s | one core, from 480 s | two cores, until 480 s | two cores, from 480 s |
|---|---|---|---|---|
| Virginia | dead | 41, 18, 22, 5, 2, 13 | dead | 39, 10, 14, 1, 2, 34 |
| Virginia | dead | 40, 20, 23, 7, 2, 8 | dead | 38, 18, 15, 2, 3, 25 |
| Washington | 45, 8, 18, 5, 1, 24 | 44, 9, 22, 11, 1, 12 | 45, 8, 13, 1, 1, 31 | 47, 8, 15, 1, 1, 29 |
| Washington | 43, 7, 16, 4, 1, 30 | 49, 10, 21, 6, 1, 13 | 40, 7, 11, 4, 2, 36 | 39, 6, 12, 1, 1, 41 |
| Ireland | 44, 7, 15, 3, 1, 31 | 49, 10, 20, 8, 1, 12 | 43, 8, 10, 4, 1, 35 | 44, 7, 13, 1, 1, 35 |
| Ireland | 46, 8, 18, 8, 1, 20 | 49, 11, 22, 9, 1, 8 | 37, 6, 8, 2, 1, 47 | 42, 6, 12, 5, 1, 34 |
| Tokyo | 43, 6, 14, 2, 1, 35 | 47, 9, 18, 3, 1, 22 | 35, 5, 6, 2, 1, 52 | 36, 5, 8, 2, 1, 48 |

**What stands in the way on one core** is that the signer gets only about two thirds of it. In the overloaded run, the tunnel and the host took 30% of the busiest machine, which was idle for 1%. With five signers, nobody can take over its signatures. In the minute that held, the signers needed 61 to 70 µs a request, and that machine was idle for 4%. The return then costs a one-core machine another 12 to 20 points of its idle time.

In the ten-minute runs a signer held at most 1,710 MiB, and its data took at most 5.0 GiB at the end.

## What failed

- **One minute was a bad test of capacity.** Five one-core signers kept up for that minute, so I began the ten minutes at 10,000. From 40 to 60 s they finished only 5,400 rows a second, and at 120 s there were 291,000 open. I stopped that run, so it has no audit. The 6,200 are 80% of its rate.
- **A signer gave a misleading warning.** In that run the busiest signer logged 19 times that the ledger rejects a transaction, and was "no longer stalled" within 0.13 s each time. Each line named another transaction, but all quoted the same missing input. By a reading of the code, `Cosigner.Obstacle` quotes the latest rejection for any old template that the ledger has not yet accepted. I didn't trace the first rejection. No other run logged one. [The warning is mended](a-rejection-blamed-on-others.md).
- **A later run with `--addresses 10000000` and few coins never began.** The benchmark then divides the addresses differently, and votes on each treasury that needs more, four at a time. I stopped it after 75 s, and a second try with too many addresses after 30 s. Some treasuries may have kept more addresses from those votes.
- **A returning signer logged `no-quorum`** once, with "nothing has been ordered for 4s", while the group was paying. That was on one core, and it was ready 5 s later.
