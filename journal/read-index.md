# Lookups without rounds

## The problem
The aim was 100 groups at one request a second each on seven one-core hosts, with a p99 under 250 ms. **It was missed**, though 60 groups now wait a fifth as long as under 0.2.0. The cost is rounds, and [counting them by their reason](many-groups.md#where-the-rounds-come-from) showed that reads caused over a quarter. A read rode in a block of its own, and then ran rounds until the order had applied every ledger entry that a quorum had marked.

## The argument
A read must show all that any signer had told when it began. That is one of three things.

| what was told | who knows | what the reader does |
|---|---|---|
| The state after an epoch e | Some slot of e escapes the direct skip, so a quorum has made blocks in round e+2. | Each peer answers with its last round less two. The reader plans as far as five answers. |
| An early confirmation | A quorum has marked the entry. | Each peer answers with its mark. The reader waits until it can show five of those. |
| A commit by a signer that has diverged | At least three of its five votes are ordered for everybody. | As before, once it has planned that far. |

The five that answer share three with either quorum, so one is honest. The epochs and the marks needn't be covered by the same five, since the arguments are apart.

| doubt | answer |
|---|---|
| Why the last round, and not the last decided epoch? | One signer can decide an epoch that no other has. Its certifiers are what a quorum is sure to meet. |
| Why less two? | An idle group has decided just that far. With any more, each read would need a round, and raise the bar for the next. |
| The honest one has lost its disk | Only a sound signer answers. Its forgotten blocks lie at most two rounds above its level, and it has decided that round. So it answers with its last decided epoch, if that is higher. Answers that come at different moments therefore need no check of lives, unlike those of levelling. |
| It has lost its mark too | It says that it is unsure, as its blocks do (`lost-marks.md`). |
| Notices | They raise the mark before they are sent. |
| A late answer to an earlier poll | Polls are numbered from the random life, and the count outlives a copy of the state. A read that comes after a poll began waits for the next. |
| Liars claim too little | The honest one outweighs them. |
| Liars claim too much | They are not among the five. If their answers come first, the reader runs rounds until the honest ones are in, and for 1 s at most. Answering a poll starts no round. |
| Peers of 0.2.0 | They are not asked. With fewer than five others, or no end to the poll, the read goes through the order. Retries, approvals and the check of the ledger need that path anyway, so polls have no retries of their own. |
| The [fast commit](vouched-history.md#the-fast-commit) | An epoch is then decided once all seven made the *next* round, so `Decidable` must be the last round less one. A test of `order` fails until it is. With a signer down, each lookup in an idle group would then take one round. It would be enough for the reader alone to use the higher figure, since it is one of the seven, but that costs the same. |

Marks were the catch. A quiet group rests just after the round that attests a confirmation, with the report not yet ordered. Waiting for the order would have cost most lookups two rounds still. So a lookup shows attested payments itself, and counts the attested position against the marks. It could also pass over entries that its own connection shows to pay nothing. I left that out, since it would rest promise 4 on one ledger connection.

Only lookups use the index. The balance and the rules should show the newest deposit and the present time, and those come only with an epoch. For the same reason a lookup goes through the order while requests are held. The clients' probes read the balance, and so still measure a signer's blocks and disk.

## Each change by itself
Seven one-core machines on busy hosts, 40 groups, and the benchmark's 50 lookups a second. Variants took turns every 4 s (`experiments/variants/quiet-groups.patch`), so a collapse can spill into the next turn. Rounds and cores are one signer's means. The waits are of each turn.

| | rounds a second | for reads | cores | p50 / p99, ms |
|---|---|---|---|---|
| as it was | 359 | 88 | 0.52 | 114 / 333, 570 / 1,664, 685 / 1,216 |
| lookups show attested payments, and no more | 429 | 122 | 0.51 | 197 / 512, 512 / 1,152, 208 / 634 |
| **read index** | 390 | 44 | 0.47 | 173 / 448, 138 / 448, 158 / 557 |
| and a leisure of up to 2 s | 314 | 57 | 0.45 | 147 / 397, 107 / 346, 147 / 336 |
| *another run:* read index | 389 | 44 | 0.46 | 152 / 512, 106 / 272, 144 / 312, 144 / 371 |
| **and a leisure of up to 1 s** | 318 | 49 | 0.39 | 104 / 272, 88 / 243, 90 / 349, 142 / 461 |
| read index, and confirmations by notice | 384 | 55 | 0.45 | 92 / 237, 138 / 499, 150 / 400, 310 / 832 |
| all three | 315 | 56 | 0.39 | 84 / 246, 104 / 278, 163 / 435, 134 / 429 |
| *whole runs of 24 s:* index and leisure | 330, 301 | 43, 36 | 0.41, 0.41 | 128 / 480, 112 / 326 |
| **and an eighth of the probes** | 265, 284 | 1, 10 | 0.38, 0.39 | 101 / 275, 112 / 314 |

- The first row's count is low because those hosts were full, and requests shared rounds. The second shows what the old reads ask for.
- Polls hardly ever needed a round: one or two a second.
- The index alone gave part of its saving back, since the reads' rounds had carried the chores. The leisure used to be 200 ms at this load. It now grows with the square of the round rate, so one group's own burst still waits little.
- The rest of the reads were the Go client's probes of slower signers, 15 to 20 a second. The trial's interval of 256 calls put nearly all of them beyond its 24 s. The product has 128, a quarter of the old rate, and a short benchmark flatters that too.
- One group at 2,000/s, in twelve turns: a p50 of 42 to 47 ms and a p99 of 77 to 94 without the index, and 42 to 48 and 75 to 94 with it.

## What lost
**Confirmations outside rounds.** Signers with a client's stream subscribed, and their peers sent them a notice in place of a round. It removed 35 rounds a second, and as many came back: the report must still be ordered, and the confirmation's round had been the first of those. Each notice also costs a signature and a sync. The earlier prototype's 12 rounds to 4 was against a program without the leisure, which has since taken most of that gain.

## All together
Whole runs of 20 s in turn, p50 / p99 in ms. "Before" is commit df09a76, and the last column adds the three changes to it. All audits passed. The hosts were slower than those on which 0.2.0 once carried 60 groups.

| | 0.2.0 | before | index, leisure and probes |
|---|---|---|---|
| 60 groups | 678 / 1,472; 1,075 / 2,227 | 486 / 1,510; 1,370 / 3,430; 1,446 / 2,790 | **154 / 480; 110 / 298; 218 / 909** |
| 100 groups | | 6,349 / 13,312 | 2,842 / 6,758; 8,294 / 15,155 |

At 60 groups the process took 0.39 to 0.50 cores, where it took 0.47 to 0.57 and the machines were full. The earlier commit 8373863 had 1,434 / 4,301 there. With 40 groups the p99 was still 275 to 406 ms.

At 2,000 a second in one group, two pairs of whole runs gave 61 / 120 and 61 / 115 before, and 62 / 126 and 63 / 130 after. That looked like a cost, and didn't repeat: three more of each gave 48 / 90, 50 / 118 and 50 / 95 before, and 52 / 97, 48 / 90 and 48 / 88 after.

## What limits it now
A request still takes about seven rounds: 3.4 to order it on a full host, one for its receipt, one for its confirmation, and 1.5 that a signer joins before it knows why, or for chores. A round costs these machines about 1.4 ms in the process and nearly as much outside it, with all that a request brings, so 100 groups would need nearly two cores. No cut in reads or chores can close that. Not built: letting only five signers make a quiet group's blocks, which would spare each host two sevenths of its syncs, and one order for all groups on the same hosts.

## Checks
Three bugs are planted. The seeds catch a poll that ignores epochs (seed 6) and one that hides attested payments (seed 0), and still catch `no-gate` (seed 1) and `no-read-barrier` (seed 0). A mark that is always sure takes `lost_marks_test.go`. Seven directed tests had used a lookup just to start rounds, and now read the balance. The check of progress would have passed without any round, so it asks for both kinds of read. No model covers reads.

Seeds 2,310,000 to 2,310,999 pass on the three changes together. Of the thousand from 2,300,000, without the change to the client, one ran out of events: two copies of each twin liar kept an idle group running. Seed 108 once stalled for 5 s, after all seven restarted among twin liars and before any was sound. Both looked like the [known effects of twins](../docs/protocol.md#what-may-go-wrong). The second was [a fault of the budgets](two-stalls.md#a-block-with-one-backer).

## A worked example, and the ordered read

| a client may have been told of | because | so the reader needs |
|---|---|---|
| An epoch's outcomes | Another signer decided that epoch first. | To have planned it too |
| An early confirmation | Five signers attested the ledger's entry, two rounds before the order applies it. | To have reached the *marks* of five signers. A mark is the highest ledger position that a signer has ever attested. At a start it is cut to the ledger's end, in case it came from another ledger, and later starts keep that cut. |
| `committed`, too soon | A signer whose state has diverged, and doesn't know it yet, can count up to two votes that the others don't. | To have committed every epoch that had three ordered votes |

Signers A to E have attested entry 90 of the ledger, which pays `order-17`, and A has told a client `confirmed`. The client now asks G, which is slow: it has planned epoch 40 and seen entry 89, so its own state says `submitted`. D and E are Byzantine. G's poll gets these answers:

| signer | A | B | C | D | E | F | G |
|---|---|---|---|---|---|---|---|
| epoch | 41 | 41 | 41 | 0 | 0 | 40 | 40 |
| mark | 90 | 90 | 90 | 0 | 0 | 89 | 89 |

1. G is level with only four answers: D, E, F and its own. So it can't say `submitted`, though both Byzantine signers claim as little as they can.
2. It runs rounds until it has planned epoch 41, and entry 90 is ordered or has five attestations. Now it is level with all seven.
3. It answers `confirmed`.

Had D and E claimed a million instead, G would have left them out, and answered at the same point on the word of the other five.

The signer puts the read behind its own next block, and waits:

1. Until that block is ordered. It was made after the read began, so its epoch is later than any that had been decided by then.
2. Until every epoch that had three ordered votes is committed.
3. Until the order has applied the ledger up to five signers' marks. It takes those from blocks that were made after the read began: two or more rounds after that epoch.

Had the client of the example asked G for the balance, G would make a block, say in round 44. The blocks of round 46 decide epoch 44, and carry the marks. Any five of those include A's, B's or C's, so G answers only once the order has applied entry 90.

A lookup falls back to this path if:

- its poll has not ended in eight round times, which is 250 ms to 1 s;
- requests are [held](../docs/treasury.md#held-requests), since only a new epoch shows the plan that time has passed.

## When a reader is level

| each answers with | the reader is level once |
|---|---|
| Its last decided epoch, or its last block's round less two if that is later | It has planned that far, and has committed every epoch that had three ordered votes. |
| Its *mark*: the highest ledger position that it has attested | That position is ordered, or five have attested it. |

A read of the rules needs only the planning.
