# What was left in a backlog, an old group and vector signing

**The problem.** Against release 0.6.0, a backlog of 200,000 took 0.77 of the time (aim 0.75), and vector signing paid 1.22 times as much (aim 1.5). An old group kept 75 to 83% of a new one's rate (aim 85%), and its wiped signer took 0.73 of the time (aim 0.7).

All runs have one core a signer, on ten cores of a 32-core AMD EPYC virtual machine with IFMA whose other cores were busy. One program cleared the same backlog in 10.2 and 12.7 s. So small gains are given as shares of a `perf` profile, beside a part that the change left alone. The commands are those of [Performance](figures-at-0.7.0.md#full-load-and-backlogs).

| in turn, at 448f712f | 0.6.0 | now | ratio of the medians |
|---|---|---|---|
| a backlog, s | 17.4, 18.5, 15.7 | 11.6, 12.9, 12.9 | 0.74 |
| with backups | 18.2, 19.1, 17.4 | 13.7, 12.7, 11.8 | 0.70 |
| meanwhile, the longest wait of a treasury with none, s | 3.4, 3.8, 3.3 | 0.62, 0.59, 0.68 | |
| with backups | 3.8, 3.5, 3.1 | 0.87, 0.78, 0.76 | |

The single pairs of the first row gave 0.67, 0.70 and 0.82. Every audit passed. Vector signing was not timed in turn: in single runs with 33,000 a second offered, 0.6.0 confirmed 23,300, and today's program 31,800. That offer caps the ratio at 1.41 on this machine.

## The backlog

Five signers each make about 238,000 signatures: the backlog, the new work that goes ahead of it, 7,000 fan-outs and 3% more inputs. In the run that took 10.2 s, libsecp256k1 had 39% of each core, or 4 s. **That is the limit with default signing**, and we are at 2.5 times it.

| part of that run | % of a signer |
|---|---|
| libsecp256k1 | 39 |
| the plan, its saves and the store | 21 |
| rounds, links, the log and Ed25519 | 13 |
| markers and signature hashes | 6 |
| nonces | 5 |
| the ledger's calls and feed, the follower and the cosigner | 8 |
| the API, garbage and the scheduler | 7 |

The cores were 92 to 100% busy from the first quarter second until 90% was paid. The last tenth is the busiest treasury, alone. Floods share their turns equally, so the largest ends last. It then counts as one flood beside quiet neighbours, and gets short rounds and 12,000 to 15,000 a second in place of 20,000. That costs 0.3 to 0.6 s (computed).

| change | gain by itself |
|---|---|
| **A job's markers and hashes are made in one batch**, before its short steps of signing. Each batch pays for an inversion and a check. | With the wide table below, which gains nothing in large batches: markers fell from 5.0% of a signer to 3.7%. |
| **Rounds take 40 ms while a backlog fills the cores**, and not 22, and signing then takes long steps. | At 35 ms, 4% and 7% less time in two pairs. 40 was not timed apart. |
| Floods get half of the turns at signing, and not a quarter, so that the busiest ends with the rest | None in two pairs: 12.4 and 11.3 s against 11.8 and 12.8, with the same tail. Not kept. |

The longer rounds raise the typical wait of a treasury with no backlog from about 145 ms to 255. Its longest wait fell, from 0.98 and 0.88 s to 0.69 and 0.72 in those pairs. We had expected it to rise.

**Across regions that wait stays above 1 s.** In one run on `four-sites` with backups it was 1.6 s, for the first call after the return. The links had been closed as silent, and the signer was ready only after 0.6 s. Later calls took 0.6 to 1.1 s, so no quicker start would meet the aim. That takes fewer rounds for a request.

## Vector signing

| part, at 28,800 a second | % of a signer |
|---|---|
| the plan and its saves | 47 |
| signing itself | 5 |
| markers and signature hashes | 7 |
| links, decoding and Ed25519 | 8 |
| the follower, the cosigner and the ledger's calls | 11 |
| the store and the log | 7 |
| the API, garbage and the rest | 15 |

So free signing, markers and hashes would give only 1.14 times the rate (computed). No function outside the plan has 3%, and the plan's time is mostly waits for cold accounts. The aim needs a smaller account, and not quicker cryptography.

| change | gain by itself |
|---|---|
| **Flights are fetched together** before their txids and receipts are hashed. | Over the lanes' signing, naming fell from 0.26 to 0.14, and confirmations from 0.32 to 0.24. That is 1% of a signer. |
| Markers from a table of 26 rows, in variable time, in place of the comb's 37 | None: 0.78 of the time of the nonces' comb, against 0.77. Not kept then, but [it gains without IFMA](around-the-signature.md). |

**Wrong guess.** We counted additions. But the table's 832 KiB don't stay in the cache beside the plan, and fetching its entries cost what the additions saved.

## An old group

With 500 million ids, the file of filters has the oldest 403 million.

| % of a signer, beyond a new group's | before | after |
|---|---|---|
| reading an id's row from the kernel's cache | 3.0 | 2.7 |
| finding each request's sender, to hash its id when its block arrives | 1.3 | 0.7 |
| the survey of old records, after a start | 2.5 | 2.2 |
| filters in memory, and false alarms | 2.7 | 2.8 |
| collecting garbage | 0.6 | 1.5 |
| confirmed a second, old and new, in one pair | 14,000 and 17,900 | 16,400 and 19,100 |

- **The file is written in aligned pieces of 512 KiB.** The kernel then caches it in pieces as large, and finds a row with fewer misses. In a loop a read took 0.9 µs in place of 1.5, and in a signer 1.65 in place of 2.1. The benchmark now copies its file with such writes too. Pages that are read back after a reboot are small again.
- **The look ahead fetches only an account's rules.** It used to fetch the whole account, which was cold again by the epoch.
- The survey takes 1.3 s of CPU after a start and once an hour, at the pace of upkeep. So it is in every short run, and costs a real group nearly nothing. Point reads in place of its scans saved 15% of that, and were not kept.

That pair is 0.86, and a later one gave 15,900 and 17,600, or 0.90. Two pairs in between gave 0.61 and 0.71, because [signers diverged](an-emptied-line-kept-a-page.md) and copied the state meanwhile. The logs show that for one, and the bytes received for the other. The benchmark's report doesn't mention it, so we first suspected the disk. Three sound pairs in a row are still to be run.

**What stands in the way.** A mapped file would give a row in 0.07 µs, with prefetching, and so save 3% of a signer. But its 784 MiB would count as resident, and take a signer from 1,405 MiB to over the 2 GiB that we allow. And a row that the kernel had dropped would stop the core, where today such reads overlap.

## A wiped signer

**The earlier runs copied too much.** They wiped the signer after 1 s, when its peers still offered their founding state. That declares no records settled, so the copy had the blank old records too: 5.45 GB in place of 4.45, in many small pages. Wipe after the first checkpoint, here at 12 s.

In one pair with 200 million ids, the signer was ready after 14.0 s, and 0.6.0's after 23.6, which is 0.59. The copy's code has hardly changed since the 0.73, and with the early wipe one pair here gave 0.85. The disk had no room for 500 million.

The copy runs at 350 MB a second on a core that is 98% busy: the store has 40%, the links 21%, and decoding and hashing 15%. It has 22 bytes for each id, so only a start without the old index would reach the goal of 0.2. That lets a signer plan on its peers' word about which ids are new. It needs its own simulation and review, and was not built.
