# The horizon: the plan never reads an old record

**Problem.** A record takes about 103 bytes for ever. It can leave the disk only if no epoch needs it, or one replayed batch would make every signer wait for its archive. The plan read old records to tell whether a match in the id index was the same id, and to move requests that were still open.

## Knowing an old id

The index has 64 bits of an unkeyed hash. Against 2^32 predictable ids of another requester, a collision takes about 2^32 tries. All figures in the two tables are computed.

| option | bytes an id | verdict |
|---|---|---|
| Trust the 64 bits | 14 | Anyone can make another's id unpayable. |
| Key the hash | 14 | The key is replicated state, so one lying signer can leak it. Ids of plans 1 to 4 have no key, and would need a second index. |
| 128 bits in the index | 22 | Every merge moves two thirds more, and a conversion must rewrite the whole index. |
| **The next 64 bits in a list by request number** | 22 | Chosen. It is written once, and read only after a match. The index doesn't change. |

The list is made from the records as the horizon passes them. So converted ids need nothing special: the horizon starts at 0, and gains up to 512 on each epoch's new requests. The hash covers the requester's number, which includes its treasury.

## Requests that stay open

A pending request may wait for 30 days, and a held one for ever. At 2,000 a second the horizon is 17 minutes back.

| option | verdict |
|---|---|
| Stop at the oldest open request | One held request keeps everything on the disk. |
| Keep each segment that has one | One request in 4,096 keeps everything. A copy must also learn which segments those are. |
| **Copy the open record to a key of its own** | Chosen. What is settled is then one range, whose pages never change. The copy stays for ever, at a few hundred bytes. |

Only the chosen options were built.

## What I got wrong
- A confirmed request can still be needed: a start reads the records of a whole page of flights. The first test's payment stayed on the disk for that reason.
- The horizon is a multiple of the size of the cache of pages. Reading through that cache would have evicted the newest pages, so the pass goes around it.

## Not done
Inherited records and those of plan 1 stay in front of the horizon, since a new withdrawal is compared with their address and amount. A hash of those two in the list would let them go.
