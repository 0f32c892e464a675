# Recovery speed, and what limited several cores

The cases are in `scripts/cases/`; `run.py --help` lists them. Figures are from one 32-core AMD EPYC virtual machine, with pinned signers. "Busy" marks runs made beside other work. Most are single runs, so only large differences count.

## Three cores collapsed

Offered 50,000 a second, signers with three cores each confirmed about 15,000, and then nothing for 15 s. Their counters showed planning far ahead of confirmation, and then the ledger's feed disconnected: its backlog had reached the limit, which resets all signing. There were four causes.

| cause | change | confirmed a second, over the whole run |
|---|---|---|
| | none | 15,100 |
| A round carries 4,000 ledger events, and a payment with its deposits makes 3.2. Rounds of 30 ms cap that near 40,000 payments. | Divide the pace by the cores | 24,000, still collapsing |
| Signing held all three of the runtime's processors, and the loop waited for one. | One processor more than cores | 35,900. Two more, with a pace a half longer, gave 36,300. |
| 1% of requests waited seconds for a timeout. | See below | 37,600 to 41,100 |
| Full blocks make long rounds, so the feed still fell behind. Up to 145,000 confirmations came in one late second. | Pause intake while 32,000 events are unapplied | While the load ran: 33,800 to 39,200, from 32,600 to 33,100. No late bursts. |

Larger reports were not tried: 16,000 deposits and a full batch don't fit in a block.

The loop is not the limit yet. At 45,000 a second it used 0.44 of a core, and the signer 2.0 of its three. The ledger checks about 10,000 transactions a core-second, and the load takes under one core.

## Signers disagreed about crews

At 40,000 a second p50 was 190 ms and p99 2.6 s, and the stragglers came in multiples of 128: whole slices. The first guesses were dropped shares and ledger errors, and the logs showed neither. Printing each late slice's crew showed that one signer's list differed from the other six, and always in its own place.

A block states its author's backlog in milliseconds, but the author used the value from before encoding, in nanoseconds. Near a tie it ranked itself differently, and the slice lacked a signer or its collector until the timeout, up to 4 s. Safety was never involved, and the simulation's limit on progress is too loose to see it. Claims are now rounded when they are made.

## Payments resumed late after a long split

After a split of 100 s the signers were ready in 0.2 s, but the first new confirmation took 4.9 s (busy). The client's retries were the wrong guess: acknowledgements resumed within 0.5 s. The ledger's feed is applied in order, and 440,000 deposits stood before the first new payment, at 4,000 for each 30 ms round.

Rounds now run at their shortest while the feed is backed up. The pause after the heal is 0.7 to 1.0 s.

## A replay of ten minutes took too long

A signer that is 1.2 million requests behind should sign within 15 s. It takes 17.6 s, and 22.5 s on a busy machine. The first run, on a very busy one, took 25.5 s, so the two changes are not measured apart from the noise:

- It asks for the next chunk before it plans this one. A peer needs about 18 ms for a chunk, and rests twice as long.
- It drops live blocks unread. It used to check their signatures, and then find them too far ahead to keep.

What remains is the plan itself, at 11 to 15 µs a request on one core. Its profile is flat:

| part | share |
|---|---|
| planning: coins, templates, ids, confirmations, deposits | 43% |
| decoding requests and reports | 24% |
| the store's flushes and compactions | about 20% |

Not tried: holding compactions back until the signer is level, and decoding each report once instead of once for each signer that made it. A snapshot comes at about 30 MB/s, so it would win for a small pool, but takes 31 s with 30 million coins.

## Copying beats replaying

The aim became 5 s, with the group's p99 rising at most 1.5 times. `comeback.py` starts a signer that missed 1.2 million requests, with 30 million coins and 2,000 a second going on, and stops the clock at its first signature. Signers had a core each, but the disk and the rest of the machine were busy. The last column compares the five seconds after its start with the six before.

| design | signs after, s | p99, ms |
|---|---|---|
| Replay, as it was | 14.3, 18.6, 19.4 | 1.06 and 1.44 times in the first two |
| A replay that takes old links on trust, and hashes one checkpoint in 16 (`skim-replay.patch`) | 15.8, beside the 19.4 | |
| **Copy the segments that differ, and hold the replay back meanwhile** | 3.8, 4.3, 5.0, 5.1 | 1.13, 1.27, 1.20 and 1.26 times |
| The same at earlier steps | 4.2, 4.6, 4.6, 4.6 | The worst single second was up to 2.4 times the usual. |
| The same, with a sync asked for whenever none was running | 10.8 | |

`long-split` itself, on shared cores with a load average of 35, took 6.0 s to be ready.

No replay can get there. The plan alone is 31% of one and decoding 14%, which is 6 s of the better run. Signing certified templates without the state was not built: a signer would sign what it has not derived, and could not check the ledger for unknown spends.

The copy existed, but began only if some peer lacked the history. It had come at 30 MB/s, and with the state in [volumes](volumes.md) it comes at about 100. What differs is 308 MB, against 380 MB of history. Now a copy begins when a quarter of a second of replay closes less than an eighth of the gap. A chunk of history takes some twenty times as long to plan as a chunk of state takes to store, so the replay waits while chunks come at 20 MB/s or more. A liar can hold it back only by delivering a certified state that fast.

**Wrong guess:** a second copy always followed the first, and I blamed the laps. The query for history was dated before the installation, which takes a second, so it was overdue when it left.

What limits it now:

| part | s |
|---|---|
| Start, the first lap, offer and manifest | 0.5 |
| 150 chunks, one at a time from one peer. It reads each in 4 ms and rests twice as long, and the signer checks and stages each in 4 ms. | 2.4 to 2.9 |
| Installing: each segment is read, hashed and written a second time | 0.6 to 1.3 |
| The replay of what came meanwhile, settling, and joining a crew | 0.4 to 0.8 |

Not tried: asking for the next chunk before storing this one, and several sources at once, which would slow more than the one signer that a quorum can spare. The signer writes 620 MB, so a disk below about 200 MB/s would set the time.

## Five signers crawled on slow links

The outside check left five signers, three of them behind, and they paid nothing for a minute. Two peers ahead are too few to be believed, so those three went on asking for blocks, every 25 to 100 ms. Each answer has up to 3 MiB, and the only limit was 32 MiB a second. On a slower link the answers piled up in the bulk lane. They were stale when they came, and every reply with history came after its timeout. The simulation has no bandwidth, so it can't show this.

| 6,000 requests a second, links of 50 Mbit/s, one run each on a busy machine | seconds until five pay again, by episode |
|---|---|
| Before | 29.9, and the second hadn't ended after 20 |
| Ask no peer for blocks while a query to it is open | 4.1, 3.3, 8.1, 3.6 |
| **The peer drops such a request while its bulk queue for the asker holds anything** | 2.0, 1.8, 2.1, 2.0, 2.3, 1.5, 2.7, 1.8 |

The last lets the link set the pace, and needs no timer. A peer that runs 0.2.0 still queues its answers, so the fault remains while the only peers ahead run that release.

## The audit

Of the reads, `quorate audit` was the worst: 32 to 37 s for a million requests. 59% of its CPU went to the patterns that escape ids for spreadsheets, in an export that was being thrown away. Most of the other time was the wait for one page of the list after another. It now exports only when asked, and reads eight pages ahead: 7.6 s, or 15 s with an export.
