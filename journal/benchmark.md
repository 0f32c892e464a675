# A benchmark that stays out of its own figures

The load shares a process with the client whose waits it measures, and often a single core. It has
to send 80,000 rows a second, for more than 12 million rows, and every row must be audited.

## Judge afterwards

A row's answer is 61 bytes. Pages of 1,024 stay in memory until their last row is finished, and then
go to a file. The rows themselves are not kept: a workload is a stream that repeats, so it is read
or generated again beside that file. Histograms, `answers.csv` and the audit all come after the load.

Two other ways were rejected on paper. Keeping every row in memory gives the collector gigabytes of
strings to scan during the run. Writing `answers.csv` as answers come either loses the order of the
rows, or holds every row behind the slowest.

The weak spot: one stuck row keeps its page. If some rows never finish all through a run, memory
grows by up to 64 bytes for each row sent.

## What the load side costs

No group reaches these rates, so `experiments/instant` stands in: the real API and TLS, an
acknowledgement after 10 ms and a confirmation within 10 more. The machine was an AMD EPYC that
other work kept busy, so the tails are upper bounds.

| offered | cores given | used | peak memory | sent late, p99 | wait p50 / p99 |
|---|---|---|---|---|---|
| 20,000/s for 15 s | 1 | 0.32 | 186 MiB | 5.9 ms | 27 / 43 ms |
| 80,000/s for 20 s | 4 | 1.20 | 272 MiB | 5.9 ms | 32 / 86 ms |
| 80,000/s for 155 s, 12.6 million rows | 4 | 1.35 | 384 MiB | 8.2 ms | 34 / 755 ms |

That is about 60,000 withdrawals for each core-second, deposits included. The long run's audit and
its 2.3 GB `answers.csv` took about 45 s, with no ledger transactions to read.

The long run's median second had a p99 of 53 ms, but 18 seconds passed 200 ms, and three stalls
lasted about a second. Sends stayed on time at p99, which points at the client or the stand-in and
not at the generator. The cause was not found.

A wrong guess: the first stand-in failed every status read and handed each event out only once.
Against it, acknowledgements at 80,000/s took 1 to 2 s, which looked like a busy machine. They fell
to 25 ms once it kept a real event log and answered reads.

## The audit joins on disk

Requests are sorted into 256 parts by id, and reduced to what each is due. Dues and transactions are
then sorted by txid and joined. Only a part is in memory at a time. Both sides together take 3.5 µs a
request (`go test ./internal/ops/audit -bench Audit`).

A one-try request may be paid without its client hearing the txid. Asking the signers for it would
let them vouch for themselves, so these requests are matched to the leftover payments by address and
amount. Taking the first match can raise a false alarm, because an id may have been sent with two
contents and two ids may share one. It is a bipartite matching.

Status needs no clocks. Before a read, the watcher notes the furthest status that has already
arrived, and the answer must not be below it. Overlapping reads can therefore never be accused.

## Thirty million rows on one load machine
A large cluster waits for its audit. `BenchmarkJudge` is all that follows the load, with generated rows. It took 2.0 µs a row on one goroutine: 0.8 to generate the rows again and file the claims, 0.55 to parse transactions, and 0.6 for the two joins. Its files came to about 330 bytes a row, which is 10 GB.

Now the generator, the claims and each treasury's transactions are read side by side, and the joins share their parts among the cores: 0.8 to 0.9 µs a row on eight. Sixteen parts share a file, which goes as soon as they are read, so claims shrink as dues grow: about 235 bytes a row at the peak, by the sizes of the records.

Filing claims during the load would save most of what is left, and comparing short hashes would halve the files. Neither was built. The first puts the audit inside the waits, and the second makes a violation hard to describe.

Against `experiments/instant`, 100,000/s for 40 s took 1.09 cores and 246 MiB, and its four million rows were judged in 4 s. Against a real group at 45,000/s the load took 0.60 cores.

## A partition holds bytes

A proxy that drops bytes breaks the TLS stream, and the signers then see an error that a real
partition would not give them. Closing the connection tells them too. The proxy holds the bytes, and
even the close, until the heal. It is kinder than a real network in one way: there is no
retransmission back-off after the heal.

## What it found

- The meter read the kernel's socket table just before each kill, which made kills 50 to 100 ms
  late. It now reads 100 ms ahead, and a fault hits all its targets at once.
- After a two-second outage, a ledger with two cores collapsed: at 2,000/s the p99 wait was 19 s, and
  a transaction cost it 1.7 ms. Several collectors sent the same transaction at once, and the ledger
  checked every copy. With copies waiting for the original, the same run had a p99 of 3.1 s and 0.3 ms.

## Its own histogram

`hdrhistogram-go` 1.4.0 was tried in its place, with two digits and a range of an hour, on one core of a busy machine. There is a histogram for each second, and two for each group in each stretch.

| 2,000 waits, added and encoded | µs | allocated, KB | kept, KB |
|---|---|---|---|
| **this one** | 23, 24, 23 | 7 | under 7 |
| the library | 142, 131, 106 | 839 | 21 |

That cost would not matter. What decided it is that released reports hold these buckets, and `bench merge` must go on reading them. The library's are half as wide, so the decoder and the buckets' arithmetic would both stay, and they are most of the code.
