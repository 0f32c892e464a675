# Nine stalled seeds, and the stalls that liars still cause

The seeds failed at 620ca09f. Most were replayed with the signers' state, or their reasons for each block, printed at chosen times. The five open ones were also replayed with their liars stopped.

| seeds | cause | state |
|---|---|---|
| 800005300314, 1100005300132 | [A dead signer's clock](dead-signers-clock.md) | Mended |
| 1100005300032, 1100005300201 | [A wrong check](owed-after-a-cancel.md) | Mended |
| 500005200108, 500005300160 | Twins on slow links | Open |
| 5300061, 1000005300358, 600005300070 | Liars keep an idle group busy | Open |

## Twins on slow links

Both seeds have links of up to 120 ms, miss 6 s for a read, and pass once the liars are stopped. So do the older 1700068 and 500031700468. In 500005200108 a few rounds took 500 ms, which is the wait for parents that fit the allowances. Rounds then took 150 to 200 ms, and epochs came four at a time. 500005300160 also has the simulation's feed of two entries.

500005200108 passes without 186f4a51 and 427e1021. But any change of timing makes a seed another run, and over many runs those two did no harm:

| | without them | with them |
|---|---|---|
| 560 seeds: failed | 1 | the same |
| Mean and longest time to resume | 0.47 s, 7.1 s | 0.42 s, 2.5 s |
| Mean time to pay after the faults | 1.21 s | 1.18 s |
| 251 worlds of `slow_twins_test.go`: epochs in 30 s | 316 | 327 |
| Their longest gap, on average | 1.13 s | 1.05 s |

### The payments that took a minute

At 8c9610c5, seeds 4700032 and 31700435 each had two liars that ran twice and signed twins. All but one of their open requests were last told `undecided`. A refusal takes two looks within one call of 5 s, and a later call begins afresh. Twins made the order too slow for that, call after call.

`TestTwinsOnSlowLinksLeaveNoRequestUndecided` now shows it, as an expected failure. On links of 500 ms a refusal takes 6 s, and beside such liars 13 to over 30 s. Counting an earlier call's look would end it. That was not built: a request that is sent again after a top-up could be refused for good.

## An idle group

In all three seeds no block is made from 3 s after the liars are stopped. In two, a liar's own blocks aren't ordered in time, so its health check reads again and again. Honest signers only join its rounds. In 600005300070 each of a liar's blocks also has a false report, which honest signers want ordered.

A pause between those reads would make the seeds pass, and bind no real liar. [A cure needs a new format](idle-rounds-and-twins.md).

## Two more by one liar

Both are open, and now have expected failures. Their cures were only reasoned through.

| stall | test | cure, and why not |
|---|---|---|
| It repeats a batch that recorded nothing. Its requester's full batches take 1.14 s, against 0.22. | `TestALiarThatRepeatsAnUnrecordedBatchDoesNotSlowItsRequester` | Leaving invalid items out of those in transit would pass the test. But only the plan can tell that a batch which was short of funds will be so again. |
| It claims to hold later blocks than its peers' backups, and a restored group pays nothing. | `TestALiarCannotHoldUpARestoreOfTheWholeGroup` | Ask for the block. But an honest objector may have dropped it, and a backup that went back in time would then pass. |
