# Every call, timed at 10,000 and at 10 million requests

`scripts/cases/reads.sh` times each call through one signer's API, the gateway, both clients and the command line. It does so on a busy treasury and a quiet one, and shows whether the five ways got equally many rows. They did.

Both groups were 5 of 7, with one core for each signer, transactions shared by up to 200, and a folder as each signer's backup. All files were in memory, so no figure includes a disk. Nothing was being paid during the reads. `scripts/cases/fill` took the large group to 10.26 million real payments in nine minutes, and about eight million had left for the archive. The quiet treasury had 3,268, of which 1,890 lay 5,000 apart.

## What was slow

At 10,000 requests nothing was. At 10 million, a page of the busy treasury still cost about the same. These did not, in ms through the Go client:

| call | before | after |
|---|---|---|
| busy: list all refused | over 8,000 | 42 |
| quiet: list all refused | 2,709 | 24 |
| busy: all refused events | over 8,000 | 4,298 |
| quiet: all refused events | 7,770 | 1,499 |
| quiet: all confirmed events | over 8,000 | 5,395 |
| quiet: 1,000 old rows of a statement | 4,624 | 2,003 |
| busy: status of 1,000 ids of all ages | 3,552 | 2,247 |
| quiet: status of 1,000 ids of all ages | 1,049 | 1,020 |
| quiet: list the newest 1,000 | 540 | 2,077 |
| busy: 100,000 confirmed events | 2,810 | 4,885 |

These are single runs, and only large differences mean anything. The machine's load average was about 60 for the first column and 160 for the second, where calls that had not changed took up to twice as long. The four rows before the last are the gateway's, since it ran first and left pages in memory for the Go client. The quiet treasury's newest 1,000 were slower by more than that noise. The earlier cases had fetched much of them in the first run, but we have not shown that this is the whole cause.

## Refused and pending requests

A list of either status read every record between its ends, 4,096 to a call. So one `list --status refused` pulled the whole archive through three signers, and two pending requests an hour apart cost that hour's records.

Each status now has one bit for each page of 64 records (`rare.go`). Lists and streams skip the pages with none. An ordinary payment writes nothing, and a flood of refusals writes 256 bytes for each 131,072. A list of numbers for each treasury was the other choice. It would be exact, but cancels come out of order, and it grows with a flood.

Requests from before the books are not indexed, and are read as before. The large group's two pending requests were recorded by a development build that had books but no index. That is why its table finds none.

## One segment at a time

A read stopped at the first absent page, and learnt of the next only by failing again. Now a read that has failed goes on through what it would read next, and names up to 32 absent pages (`ahead.go`). The signer fetches up to 16 segments at once. The further ones take only free places, since in the queue they would make other readers' recalls expire.

We expected that to be the whole fix. But a recall is paced as background work, and its step was charged its wall time, up to 10 ms. A wait for the store thus counted as CPU. By the pacer's shares, that allows a one-core signer 33 recalls a second when idle, and 4 when busy. It is now charged at most 0.2 ms plus 3 ns a byte, which is an estimate.

This is a list of 1,000 of the quiet treasury's old requests, from one freshly started signer. A temporary build slept 30 ms before each fetch. Each is one run, on a very busy machine.

| reads ahead | charged for CPU only | ms |
|---|---|---|
| no | no | The first page of 128 timed out. |
| no | yes | Likewise |
| yes | no | 15,050 |
| yes | yes | 5,106 |

## Short pages

A quiet treasury's statement, deposits and old requests came 32 to a call. They now come 128 to a call. The bound stays, since a call runs on the signer's loop and must end within five seconds. A call that times out has left its pages in memory, so its retry gets further.

## Smaller causes

- A fee is read from a page of 64 templates, which has 12,800 numbers if transactions are shared. Decoding those was a fifth of a signer's profile during the slow calls. Consecutive numbers are now read as a run.
- JSON decoding was 41% of the Go client's profile during a list. Pages now use its quick reader of results.

Neither gain was timed by itself.

## What is still slow

- A quiet treasury's events still pass over all the group's pages of events: 0.15 s for each million requests, and 0.5 s with its own old records to fetch. Listing those pages for each treasury would cost every change of status a write.
- A payout file's check for repeats lists 100,000 earlier requests, and 20 more for each row. For 100,000 rows, that is the worst of the everyday commands. Reading fewer would find fewer repeats, and signers have no index by payment.
- A whole statement comes page after page, at about 30,000 rows a second. The client decodes three copies, and encodes them again to compare them.
- `list --status received` still reads all records between two held requests.
- Python follows about 10,000 events a second, and derives 1,000 addresses a second.
- A stream with nothing to show gives its cursor only with the next heartbeat, after up to 100 ms.

## The tables

A cell is the first run, and then the median of up to three more. The ways ran from left to right, so the later ones may find old records in memory. An empty cell is a call that the way lacks.

### Long commands

The large group's ran on six shared cores, with the signers. The small group's audits, backup and statement include the file's 100,000 payments.

| seconds | small | large |
|---|---|---|
| check a file of 100,000 payouts | 3.0 | stopped after over 130, with 2.1 million read |
| pay it | 7.1 | not timed |
| run it again | 3.8 | not timed |
| `backup verify` | 0.15 | 1.6 |
| audit the quiet treasury | 0.2 | 6.9 |
| audit the busy treasury | 1.3 | stopped after 175, with 3.3 million read |
| its whole statement | 6.0 | not timed |

### 10,224 requests

| ms | rows | API | gateway | Go | Python | command |
|---|---|---|---|---|---|---|
| busy: statement, first 1,000 | 1,000 | 31 / 21 | 45 / 42 | 45 / 39 | 110 / 107 | 71 / 68 |
| busy: statement, 1,000 from a time | 1,000 | 20 / 21 | 42 / 40 | 45 / 35 | 99 / 103 | 71 / 69 |
| busy: events, first 1,000 | 1,000 | 21 / 19 | 24 / 38 | 23 / 30 | 118 / 117 | 113 / 87 |
| busy: events, 100,000 confirmed | 9,262 | 102 / 82 | 119 / 129 | 81 / 79 | 889 / 901 | 144 / 160 |
| busy: events, all refused | 0 | 56 / 94 | 100 / 99 | 99 / 100 | 100 / 100 | 103 / 197 |
| busy: list, first 1,000 | 1,000 | 18 / 16 | 31 / 26 | 23 / 17 | 132 / 76 | 75 / 80 |
| busy: list, newest 1,000 | 1,000 | 15 / 15 | 28 / 32 | 20 / 22 | 114 / 112 | 63 / 63 |
| busy: list, 1,000 from a time | 1,000 | 17 / 16 | 28 / 31 | 16 / 20 | 103 / 105 | 66 / 65 |
| busy: list, all refused | 0 | 7 / 8 | 7 / 8 | 8 / 7 | 9 / 9 | 68 / 59 |
| busy: list, all pending | 1 | 8 / 8 | 8 / 8 | 7 / 7 | 10 / 10 | 77 / 75 |
| busy: deposits, first 1,000 | 1,000 | 17 / 17 | 38 / 36 | 38 / 37 | 83 / 64 | 122 / 99 |
| busy: rules history | 1 | 9 / 9 | 9 / 8 | 11 / 9 | 13 / 11 | 95 / 72 |
| busy: cancel | 1 | 17 / 17 | 17 / 16 | 16 / 15 | 18 / 13 | 72 / 79 |
| busy: approve | 1 | 10 / 10 |  | 14 / 10 | 66 / 47 | 56 / 48 |
| busy: estimate | 1 | 8 / 8 | 7 / 7 | 7 / 6 | 26 / 25 | 51 / 42 |
| busy: status, 1 id | 1 | 2 / 1 | 2 / 2 | 2 / 1 | 9 / 7 | 34 / 33 |
| busy: status, 1,000 ids of all ages | 1,000 | 13 / 11 | 33 / 30 | 24 / 18 | 221 / 259 | 58 / 56 |
| busy: 1,000 addresses | 1,000 |  | 90 / 42 | 83 / 37 | 902 / 920 | 125 / 109 |
| busy: withdraw until confirmed | 1 | 47 / 43 | 37 / 37 | 40 / 38 | 53 / 39 | 119 / 90 |
| busy: balance | 1 | 10 / 9 | 7 / 7 | 8 / 8 | 10 / 9 | 47 / 65 |
| busy: rules | 1 | 2 / 2 | 3 / 2 | 3 / 2 | 5 / 3 | 60 / 70 |
| busy: health | 1 | 3 / 3 | 10 / 9 | 3 / 2 |  | 45 / 34 |
| quiet: statement, first 1,000 | 1,000 | 21 / 18 | 46 / 35 | 34 / 43 | 102 / 69 | 69 / 67 |
| quiet: statement, 1,000 from a time | 1,000 | 18 / 16 | 31 / 32 | 25 / 22 | 168 / 68 | 68 / 63 |
| quiet: events, first 1,000 | 1,000 | 21 / 20 | 22 / 33 | 17 / 25 | 166 / 143 | 65 / 51 |
| quiet: events, 100,000 confirmed | 962 | 18 / 13 | 24 / 16 | 19 / 12 | 134 / 100 | 57 / 55 |
| quiet: events, all refused | 0 | 60 / 93 | 100 / 100 | 99 / 100 | 100 / 100 | 202 / 200 |
| quiet: list, first 1,000 | 963 | 16 / 16 | 28 / 31 | 21 / 22 | 148 / 111 | 76 / 66 |
| quiet: list, newest 1,000 | 963 | 20 / 19 | 24 / 26 | 20 / 18 | 122 / 92 | 75 / 62 |
| quiet: list, 1,000 from a time | 621 | 12 / 12 | 19 / 20 | 12 / 14 | 67 / 61 | 47 / 46 |
| quiet: list, all refused | 0 | 8 / 8 | 9 / 7 | 6 / 6 | 9 / 8 | 42 / 42 |
| quiet: list, all pending | 1 | 8 / 8 | 9 / 9 | 7 / 8 | 13 / 11 | 37 / 47 |
| quiet: deposits, first 1,000 | 1,000 | 17 / 15 | 42 / 37 | 33 / 33 | 70 / 49 | 58 / 66 |
| quiet: rules history | 1 | 9 / 7 | 7 / 7 | 7 / 5 | 9 / 7 | 34 / 36 |
| quiet: cancel | 1 | 15 / 15 | 14 / 14 | 13 / 15 | 14 / 11 | 49 / 48 |
| quiet: approve | 1 | 11 / 10 |  | 10 / 10 | 63 / 46 | 39 / 47 |
| quiet: estimate | 1 | 8 / 9 | 11 / 10 | 16 / 13 | 35 / 34 | 42 / 45 |
| quiet: status, 1 id | 1 | 2 / 2 | 3 / 2 | 2 / 1 | 6 / 5 | 31 / 32 |
| quiet: status, 1,000 ids of all ages | 173 | 4 / 3 | 6 / 7 | 5 / 4 | 51 / 47 | 32 / 36 |
| quiet: 1,000 addresses | 1,000 |  | 44 / 41 | 32 / 35 | 1,144 | 103 / 107 |
| quiet: withdraw until confirmed | 1 | 41 / 41 | 34 / 33 | 33 / 33 | 44 / 34 | 77 / 102 |
| quiet: balance | 1 | 8 / 7 | 6 / 6 | 6 / 6 | 9 / 9 | 110 / 96 |
| quiet: rules | 1 | 2 / 2 | 3 / 2 | 2 / 2 | 5 / 2 | 30 / 55 |
| quiet: health | 1 | 2 / 3 | 8 / 8 | 2 / 2 |  | 53 / 58 |

### 10.26 million requests

| ms | rows | API | gateway | Go | Python | command |
|---|---|---|---|---|---|---|
| busy: statement, first 1,000 | 1,000 | 119 / 51 | 119 / 137 | 136 / 131 | 193 / 223 | 366 / 273 |
| busy: statement, 1,000 from a time | 1,000 | 161 / 46 | 278 / 90 | 182 / 75 | 195 / 197 | 279 / 226 |
| busy: events, first 1,000 | 1,000 | 32 / 24 | 52 / 74 | 47 / 60 | 217 / 266 | 207 / 146 |
| busy: events, 100,000 confirmed | 100,000 | 3,053 | 4,485 | 4,885 | over 10,000 | 3,958 |
| busy: events, all refused | 0 | 3,507 | 4,699 | 4,298 | 3,502 | 4,416 |
| busy: list, first 1,000 | 1,000 | 68 / 29 | 69 / 43 | 33 / 33 | 131 / 147 | 145 / 115 |
| busy: list, newest 1,000 | 1,000 | 26 / 33 | 52 / 45 | 32 / 33 | 110 / 156 | 151 / 104 |
| busy: list, 1,000 from a time | 1,000 | 37 / 23 | 79 / 42 | 39 / 34 | 106 / 100 | 195 / 150 |
| busy: list, all refused | 0 | 49 / 44 | 48 / 49 | 42 / 43 | 80 / 51 | 98 / 94 |
| busy: list, all pending | 0 | 16 / 15 | 16 / 14 | 13 / 16 | 16 / 16 | 97 / 84 |
| busy: deposits, first 1,000 | 1,000 | 36 / 22 | 74 / 54 | 64 / 53 | 77 / 84 | 149 / 133 |
| busy: rules history | 1 | 14 / 13 | 15 / 13 | 15 / 14 | 18 / 14 | 61 / 73 |
| busy: cancel | 1 | 52 / 50 | 47 / 39 | 35 / 36 | 35 / 29 | 162 / 113 |
| busy: approve | 1 | 28 / 28 |  | 29 / 29 | 142 / 103 | 178 / 134 |
| busy: estimate | 1 | 16 / 19 | 17 / 13 | 21 / 16 | 72 / 75 | 146 / 84 |
| busy: status, 1 id | 1 | 8 / 8 | 12 / 9 | 14 / 7 | 32 / 19 | 97 / 104 |
| busy: status, 1,000 ids of all ages | 1,000 | 2,428 | 2,247 | 561 / 282 | 734 / 855 | 432 / 325 |
| busy: 1,000 addresses | 1,000 |  | 95 / 57 | 98 / 39 | 1,208 | 125 / 134 |
| busy: withdraw until confirmed | 1 | 88 / 63 | 53 / 54 | 54 / 51 | 59 / 56 | 133 / 149 |
| busy: balance | 1 | 20 / 19 | 14 / 12 | 12 / 14 | 15 / 19 | 86 / 69 |
| busy: rules | 1 | 4 / 5 | 6 / 5 | 9 / 9 | 9 / 7 | 51 / 65 |
| busy: health | 1 | 4 / 3 | 20 / 17 | 4 / 3 |  | 67 / 65 |
| quiet: statement, first 1,000 | 1,000 | 63 / 27 | 91 / 80 | 45 / 56 | 164 / 160 | 119 / 111 |
| quiet: statement, 1,000 from a time | 1,000 | 1,611 | 2,003 | 414 / 572 | 485 / 372 | 421 / 440 |
| quiet: events, first 1,000 | 1,000 | 34 / 28 | 177 / 43 | 30 / 33 | 172 / 166 | 117 / 127 |
| quiet: events, 100,000 confirmed | 3,267 | 4,704 | 5,555 | 5,395 | 5,604 | 5,903 |
| quiet: events, all refused | 0 | 1,304 | 1,500 | 1,499 | 1,503 | 1,599 |
| quiet: list, first 1,000 | 1,000 | 142 / 33 | 187 / 47 | 45 / 37 | 168 / 123 | 103 / 101 |
| quiet: list, newest 1,000 | 1,000 | 1,705 | 2,077 | 716 / 714 | 360 / 304 | 368 / 229 |
| quiet: list, 1,000 from a time | 1,000 | 157 / 127 | 243 / 177 | 277 / 158 | 258 / 233 | 204 / 189 |
| quiet: list, all refused | 0 | 29 / 40 | 33 / 37 | 24 / 28 | 39 / 34 | 72 / 74 |
| quiet: list, all pending | 0 | 11 / 13 | 27 / 13 | 49 / 14 | 21 / 19 | 51 / 62 |
| quiet: deposits, first 1,000 | 1,000 | 41 / 25 | 93 / 57 | 47 / 42 | 71 / 65 | 85 / 89 |
| quiet: rules history | 1 | 11 / 12 | 12 / 14 | 13 / 13 | 17 / 13 | 74 / 56 |
| quiet: cancel | 1 | 26 / 23 | 25 / 30 | 27 / 30 | 26 / 22 | 84 / 79 |
| quiet: approve | 1 | 18 / 17 |  | 21 / 18 | 85 / 77 | 66 / 68 |
| quiet: estimate | 1 | 13 / 11 | 15 / 13 | 11 / 13 | 54 / 60 | 70 / 65 |
| quiet: status, 1 id | 1 | 17 / 4 | 6 / 19 | 6 / 4 | 13 / 37 | 44 / 44 |
| quiet: status, 1,000 ids of all ages | 1,000 | 990 / 329 | 1,020 | 345 / 348 | 1,230 | 498 / 386 |
| quiet: 1,000 addresses | 1,000 |  | 48 / 47 | 26 / 37 | 1,247 | 132 / 128 |
| quiet: withdraw until confirmed | 1 | 77 / 64 | 52 / 47 | 48 / 50 | 64 / 53 | 120 / 108 |
| quiet: balance | 1 | 11 / 11 | 10 / 10 | 11 / 10 | 21 / 11 | 109 / 112 |
| quiet: rules | 1 | 3 / 3 | 7 / 6 | 6 / 4 | 6 / 6 | 52 / 45 |
| quiet: health | 1 | 6 / 4 | 16 / 17 | 4 / 4 |  | 46 / 63 |
