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

That is 0.73, and the aim was 0.7. The pair has all other changes since 0.6.0 in it too. What is left is the bytes themselves: writing and syncing them takes 23%, the links 16%, and decoding and hashing 12%. Only a start without the old index would change the order of that, and it was not built.

## The rate of an old group

In a minute at 14,000 a second with 200 million ids, the index took 9% of a signer, and compactions about 2.5%. The first ten seconds also had the survey for absent segments, at 10%.

Reading one row of the file of filters for each id is 3.3%. Mapping that file would save most of it. I left that: at 500 million ids it would add a GiB to the resident memory, and a failed read would come as a signal.

**Test.** `TestFillingAStoreStartsNoSurveyAndKeepsItsTablesApart`.
