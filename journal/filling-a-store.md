# An empty signer's store did upkeep for nothing

**The problem.** A wiped signer copies the whole index of ids before it votes, and its one core is the limit. The disk had room for 200 million ids, which is a state of 5.4 GB, and not for 500 million.

```sh
quorate bench --signer-cores 1 --past-ids 200000000 --faults wipe.csv   # 1000,wipe,6,
```

A profile of that signer had two parts that a new store doesn't need.

- **Surveys.** Each time a store grows by an eighth, it walks its index to find volumes to free. A copy replaces nothing, so there were none.
- **Compactions.** Segments arrive in about the order of their keys. But each batch also updates the manifest, whose keys come before all others. So every flushed table began there, overlapped all earlier ones, and had them rewritten.

A batch now says when it fills the store. Such batches start no survey, and their tables end where the manifest's keys do. Other writes are as they were. A segment that replaces pages is an ordinary write, so a copy that chases a moving state still frees space.

| CPU, over that for decoding and hashing the segments | before | after |
|---|---|---|
| surveys | 1.4 | 0 |
| compactions | 1.9 | 0.3 |
| everything | 12.0 | 8.2 |

| one pair, at 2,000 a second | release 0.6.0 | now |
|---|---|---|
| from its start until it has the state, s | 21.2 | 19.3 |
| until it is `ready`, s | 30.6 | 22.2 |
| its CPU, s | 29.2 | 20.7 |

That is 0.73, and the aim was 0.7. A later run alone took 18.8 s. The pair has all other changes since 0.6.0 in it too. What is left is the bytes themselves: writing and syncing them takes 23%, the links 16%, and decoding and hashing 12%. Only a start without the old index would change the order of that, and it was not built.

## The rate of an old group

These have 200 million ids and 10,000 skewed treasuries, and are single pairs.

| offered a second, and for how long | new group | old group | ratio |
|---|---|---|---|
| 26,000 for 16 s: confirmed a second | 19,057 | 15,774 | 0.83 |
| 22,000 for 35 s: the same | 16,564 | 12,444 | 0.75 |
| 20,000 for 26 s, and the old group has `GOMEMLIMIT=1100MiB`: withdrawals a core-second | 3,170 | 2,913 | 0.92 |

The aim is 0.85, so **the defaults miss it**. I had expected the index's system calls to be the cause. Profiles at 20,000 offered showed a larger one:

| % of a signer | new | old | old, with more memory |
|---|---|---|---|
| the index of ids | 1.1 | 7.4 | 8.0 |
| compactions | 0.3 | 4.5 | 3.2 |
| collecting garbage | 4.1 | **10.6** | 1.7 |

The newer ids' filters are in the heap, and may take half of its limit. With ten thousand accounts beside them, the collector has little room, and runs all the more often. Here the filters of 66 million ids were in memory, and up to twice as many can be, which was not run. The old run with the default limit was overloaded and the other two were not, so the table may overstate the difference.

With the higher limit a signer's peak was 1,271 MiB in place of 865. I left the default, since a host that was sized for 1 GiB would run out of memory after an upgrade. The settings' page says when to raise it.

Reading one row of the file of filters for each id is 3%. Mapping that file would save most of it. I left that: at 500 million ids it would add a GiB to the resident memory, and a failed read would come as a signal.

**Test.** `TestFillingAStoreStartsNoSurveyAndKeepsItsTablesApart`.
