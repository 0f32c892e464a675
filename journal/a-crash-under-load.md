# A crash under load

**Problem.** All seven signers lost power at 2,000 requests a second, on separate slow machines. Payments stopped for 14 s, and
the longest wait was 26 s. The aim was 5 s and 10 s, and the goal 2 s and 4 s. The guess was the replay since the last checkpoint.
That was one cause of six.

**Method.** One machine staged four sites, with one core a signer, backups and 10,000 skewed treasuries. Its other cores were
busy, so single figures vary by a third. There were 12 million coins and 4 million addresses, since 30 million didn't fit the
memory at hand. Each run killed all seven three times, and started them a second later. That second is part of every wait below.

```sh
quorate bench --faults crashes.csv --answers=false --backup --layout four-sites --signer-cores 1 --treasuries 10000 \
  --skew 10000 --coin-skew 1e6 --total-coins 12000000 --addresses 4000000 --rate 2000 --duration 100s --seed 8101
```

The file kills all at 25, 54 and 82.5 s. `perf` watched the signers' cores in other such runs, and a trial build logged each
round and each of the client's batches. The data was in memory, but for the cold starts below.

## All together

One run each, in turn. The new program also has the other changes of its day, such as a higher first limit for a backlog.

| after each of three crashes, s | release 0.7.0 | now |
|---|---|---|
| 2,000 a second: from the start until five signers are ready | 7.3, 4.5, 4.6 | 2.3, 2.6, 3.1 |
| the benchmark's longest pause | 7.3, 4.5, 3.8 | 1.5, 2.5, 2.4 |
| the longest wait | 11.7, 8.4, 8.3 | 6.6, 6.5, 6.5 |
| 5,000 a second: the longest pause | 5.4, 5.1, 4.6 | 1.9, 3.7, 2.5 |
| the longest wait | 24.9, 17.4, 15.1 | 7.8, 14.7, 8.1 |

An earlier run of the old code, on a quieter machine, had pauses of 3.6, 3.6 and 1.6 s and longest waits of 6.7 to 6.8 s at 2,000 a second.
So **without a cold disk, the gain in the longest wait at that rate is between nothing and two fifths.** The pause can end before the
signers are ready, when they pay what was in flight. The separate machines were not tried again here.

## Where the time goes

Typical figures at 2,000 a second, from profiles and logs. "Before" is that quieter run, but its last two rows are from builds with only the first changes.

| phase, s | before | after | what the signer does |
|---|---|---|---|
| Open the store and the logs | 0.07 | 0.07 to 0.2 | computes |
| Load the manifest, the policies, and the accounts with templates in flight | 0.26 | 0.3 to 0.5 | computes |
| Replay | 1.4 | 0.3 to 1.0 | computes |
| Links, two exchanges of statuses, the backup's first entry | 1.7 for this and the next | 0.4 to 0.7 | waits for about half |
| Settle: six to nine rounds | | 0.6 to 1.2 | waits for about three fifths |
| From ready until the first batch is planned | 0.3 to 1.6 | 0.35 to 1.05 | waits for the client and the order |
| The backlog is ordered | about 2 | about 1.5 | computes for 60 to 80% |

Of the old replay and load, 0.71 s went to loading accounts, 0.27 to decoding blocks and about 0.4 to planning. Deriving
the homes was 0.4 s of the first. The signers end each later phase together, since each needs a quorum. In the replay the last are
those whose turn to write the latest checkpoint had not come: they take up to 0.8 s longer than the first.

**The limit** is about 1.3 s until the first new payment, with no computing at all: 0.2 s for TLS, 0.2 for the statuses, six rounds to
settle, and 0.4 for a payment (computed).

## What each change gains by itself

| change | measure | without | with |
|---|---|---|---|
| From plan 8, four seconds of the group's time end the stretch of a checkpoint | from the start until the replay has ended, s | 1.7 to 2.2 | 0.9 to 1.6 |
| The accounts' pages are read ahead | the same for one signer on a disk, with a cold page cache, s | 2.6, 4.4, 1.9 | 1.2, 1.5 |
| A backlog of the ledger's entries is reported whole | the order's position stands still afterwards, s | 1.1 or more, in both traces | 0.5 and 0.6 |
| Ordered blocks are only skimmed | decoding and noting the log's blocks, ms | 154 | about 20 |
| Distances are kept across a restart | the longest waits of the first half second, in the order's model, ms | 874 | 263 |
| The client offers work to a signer that holds its probe | the longest wait, less the second down and the time until ready, s | 2.3, 2.9, 2.4, 3.1 | 2.0, 2.4, 3.1, 2.2, 2.1, 2.1 |

The last row had 3 million coins.

**Time ends the stretch.** Across regions, 16 MiB at 2,000 a second took over 30 s. The rule sums how far each epoch moves the agreed time,
from the last checkpoint on. So it needs no stored state, and every signer counts alike. A tick of the clock would have put a
needless checkpoint just after one that the bytes had called for.

It has a cost. At 10,000 a second with five signers, checkpoints come every 4 s in place of 7 to 10. They, the store's writes and upkeep, and the
backup's saves took 7.9% of a signer against 6.4%, in one profile each. I had expected the bytes to run out about as soon at that rate, and
the commit's message says so, wrongly. At 2,000 a second across regions, each checkpoint holds all signers for about 25 ms. The p99 was
454 and 493 ms with the rule, and 480 twice without.

**Wrong guess:** an eighth of the replay would take an eighth of the time. It took two thirds, and the longest wait didn't fall at all.
Four seconds of load already wake half of all accounts, and the first use of each costs about 80 µs.

**Cold pages.** A start made 5,600 small reads one after another, nearly all for accounts' heads and inventories. Those two ranges are now
handed to the kernel at once, sorted, with neighbours joined, and up to 64 MiB each. The first flush needs all of them anyway, to hash their segments.
With warm pages that start took 0.6 to 1.0 s.

**Whole reports.** The plan keeps a lone whole report only within 64 positions. After an outage one block has more, so the brief ones
found nothing to match, and every signer waited twelve rounds before it reported again. The trace showed the position stop at exactly 64 past its
start. The plan is unchanged: a block's reports go whole from the 33rd on.

**Skimming.** The log keeps 320 rounds for peers that lag, which is 25 s of load across regions, however recent the checkpoint.

**Distances.** Without them no cohort forms for about eight rounds, and each epoch waits for an anchor. In real runs the gain is much smaller than in the model,
and I could not tell it from the noise: signers end their replays at different times, and a late one's slot is disputed anyway.

**The probe** is a read, so it waits until the order has applied what a quorum has seen of the ledger. A read of the rules waits at the same gate.

## One signer

At 8,000 a second with one site dead, and 6 to 10 million coins, these are single restarts.

| down for | ready after | |
|---|---|---|
| 3 s | 3.1 s | The group's worst second had a p99 of 2.3 s. |
| 10 s | 7.0 s | One turn applied about a hundred epochs, so the signer went on without its backup for 4 s. |
| 20 s | 10.5 s | The first chunks of history were so small that it copied the state. |

"Going on without the backup" now gives its reason, and a peer that is "not serving the charter" is said to be perhaps still starting.

## Not built

| option | would save | why not |
|---|---|---|
| Keep the derived homes in a file | 0.2 s of a start | Change goes to those addresses, so they stay derived by the library in each run. |
| Store each home in the state | the same | It changes the plan's pages, and signing needs the branches anyway. |
| Derive a home only when it is used | a quarter of that | Every account that pays needs it. |
| Open the links during the replay | up to 0.3 s | Peers would count on a signer that can't answer, for minutes after a restore. |
| Write only the blocks that the backup lacks | 0.1 s here; more with a bucket, or at a higher rate | See [the bridge](bridge-to-the-last-checkpoint.md): the signer can't tell which those are. |
| Read all trays ahead | little | It takes longer than the backlog does. |

## What stands in the way

- About 0.7 s of computing at a start hardly depends on the replay's length. A slow machine multiplies that.
- Levelling and settling take 1.1 to 1.8 s across regions, and the protocol needs most of those round trips.
- The oldest requests are paid 2 to 3 s after the signers are ready, because new work goes first and a backlog enters at about 7,000 a second.
  At 5,000 a second little is left for the backlog, so a slow start counts threefold.
- About one payment in nine reads a tray or a page of coins, which took 0.1 to 2 ms from a cold disk. Nothing reads those ahead, since the pick decides which.

**Tests.** `TestTimeEndsTheStretchOfACheckpoint`, `TestTimeCountsTowardsACheckpointOnlyFromPlan8`, `TestAPrefetchJoinsNeighboursAndTakesTheNewestFirst`,
`TestReportsGoWholeWhereThePlanWouldDropALoneOne`, `TestAStartOnlySkimsTheBlocksThatAreOrdered`,
`TestSignersThatRecallTheirDistancesDecideTheFirstRoundsAtOnce`, `TestNewWorkIsOfferedToAStartingSignerThatHoldsItsProbe`.
