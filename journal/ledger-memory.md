# A ledger whose memory and restart don't grow with history

## The problem

Commit 3368b96 [kept every coin ever made in memory](ledger-node.md#coins-in-memory), and replayed the history at each start: 4.9 GiB and 57 s after 30 million transactions. Two things had to go to disk without bringing back 0.1.0's random read and two random writes for each spend: the unspent coins, and the answer to "has this txid confirmed?"

## The coins

| option | verdict |
|---|---|
| A whole checkpoint now and then, and replay from it | On paper: 30 million change coins are 1.3 GB. Replay takes 2 µs a transaction, so a restart of 4 s needs one every 2 million transactions: 650 bytes written for each, against 163 of history. |
| The same in rolling shards, by hash | On paper: no pause, but the same bytes, and a listing in order of creation needs the history again |
| A cache of changed records over a key for each | On paper: the smallest memory and restart, but a uniform choice of coins misses the cache, and that read cost 0.1.0 most of its 62 µs |
| **Pages in order of creation, a log of spent slots, and a sweep** | Built. A spend logs about 5 bytes, which replay as one bit. It pays for the sweep to rewrite two coins, so the log and the dead coins stay below half of the live ones. |

Pages, log and sweep go in the blocks' own write, so there is no second point of recovery. The sweep drops only coins whose spend was shown, and stores where it is, or frequent restarts would never let it trim the log. A listing freezes the pages, and no longer reads the history.

## Old txids

A transaction whose inputs are unspent can't have confirmed. So only deposits and transactions with a missing input ask, and the usual spend only adds. The price is that a faucet's caller who forges the txid of a later spend is no longer caught once that deposit is spent and swept.

| option | verdict |
|---|---|
| A key for each txid | Not built here: [measured for request ids](id-index.md) at 4 to 5 µs to add, and 4 to 7 more to ask |
| A short hash of each in memory | On paper: still grows, in memory and restart |
| **The signers' index of ids** | Reused as it is: 0.6 µs to add, with the write. A repeated transaction is answered in 18 to 71 µs. |

## Results

`BenchmarkHistory`, 30 million transactions at 100,000 a second on four cores of a busy machine. The first column is the earlier run, on a quieter one.

| | 3368b96, a million coins | now, a million | now, 30 million |
|---|---|---|---|
| memory | 4.9 GiB | 1.1 GiB at the peak, with the benchmark's; 170 MiB live | 2.2 GiB live |
| restart | 57 s | 0.2 s | 4.9 s |
| CPU a transaction | 5.9 µs | 12 µs | 14 µs |
| disk at the peak | 4.9 GB | 6.6 GiB | 7.0 GiB |
| wait, p99 | 8 ms | 70 ms, and 1.2 s beside a test suite | 3.3 and 3.5 s |

Those runs were of versions that differ from 888e430 in their locking. That commit itself, with both pools at once on eight cores each and the machine's load rising from 10 to 32, had the same memory and restarts, and a p99 of 2.4 s and 21 s. The benchmark's one submitter was late by as much: it kept time for 17 and 11 million transactions, and then slid over tens of seconds, with no single stall to be seen. How much of that is the machine was not separated, and a long run on a quiet one is still owed.

Side by side over 2 million, the old took 7.7 µs and the new 10.3. With signatures (`Wait/100000`, eight cores, alternately) both did 16,000 to 17,000 a CPU-second, and p99 was 18 to 25 ms before and 23 to 35 after. Minting 30 million coins went from 7 s to 10. Killed with SIGKILL about two thirds through the second run, the real program was ready in 3.7 s on eight cores and 5.9 on two.

## What I got wrong

- **Cache misses under the account's lock.** The first version looked each input up three times and kept claims in a map: 10 µs under the lock, and it fell 50 s behind. Now a spend keeps its coin's slot, a claim is a bit, and look-ups are prefetched: about 5 µs, against 3 before this work. That is one treasury's ceiling, and with 30 million coins 100,000 a second is at it.
- **A read lock for pricing.** It should have halved that. With eight busy cores p99 rose from 30 ms to 95 and 458, so it was taken out.
- **Garbage among history.** Each of the store's volumes ends up about half history and half replaced pages, right at its threshold for freeing one. The folder was at 265 bytes a transaction. The ledger now has volumes freed when a quarter is unused, which copies the history once and leaves about 220.
- **Tests.** Of seven planted faults, two double spends passed them all: a claim lost when its page was rewritten, and one lost when its parent entered a block. `TestAClaimOutlastsItsCoinsMoves` now catches both.

Not tried: a table of our own in place of Go's maps, and sweeping without moving each record's entry in them. Those are most of what is left under the lock.
