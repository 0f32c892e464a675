# The plan leaves the loop

**Problem.** With 10,000 treasuries, release 0.6.0 used only 1.8 of a signer's three cores. A signer applied an epoch, and only then made and synced its next block. Meanwhile it read no message and started no signing. [The border](the-plans-border.md) had prepared a move, but 13 calls still went round it.

All figures are from `quorate bench --signer-cores 3` with 10,000 skewed treasuries, 3 million coins and a million addresses, on a shared AMD EPYC virtual machine. The seven signers took 21 of its 22 free cores, so the client and the ledger, which need about two, also ran on the signers' cores. Other work slowed the machine unevenly: one build gave 32,000 and 45,000 a second within a quarter of an hour. So only neighbouring runs can be compared, and differences under 10% mean little.

## The design

The runner *lends* the plan to another goroutine for one epoch, with any flush that is due. That work includes the probes of ids, the txids, the outcomes' hashes and the hashing of a checkpoint's pages.

| question | rejected, and not built | chosen |
|---|---|---|
| Where is the order during a loan? | Past the epoch. About forty uses of its position take that to mean "applied", and some of them guard safety. | Before the epoch. The signer peeks at it, and decides it again when the result is back. It then looks like a signer whose blocks came late, so no proof changes. |
| Who runs reads? | The plan's goroutine. Each job would have had to be checked for what it shares with the loop, and the pacing of views would have moved too. | The loop, between loans. The plan is at home for one whole turn after each. |
| How far may rounds run ahead? | Without a limit, blocks would pile up. With a hard one, a slow signer would never make a block, and its clients would starve. | One epoch. Beyond that, the signer makes a block for every other epoch. |
| Which epochs are lent? | All. A block that is made during a loan attests one epoch less, which would cost a round at light load. | Those of 8 KiB or more, and any while epochs take over 4 ms. None on one core. |

The 13 calls became values or reads. Each member's alarm and gathering are in the status. The copy of the flights has the marks of submission. A table has the few figures of each treasury that admission needs. Callers that ask in every turn use a read that fails during a loan. With loans off, 36 seeds of the simulation gave the same digests as before.

## Each change by itself

Thousands confirmed a second, in turn.

| change | with it | without | 0.6.0 |
|---|---|---|---|
| The first loans | 33.2 | not run | 27.3 |
| A loan's time counts in the time of a round, with the day's cheaper accounts | 36.6; later 41.2 and 44.8 | not run | 27.9; 27.7 and 23.1 |
| All loans, while the machine was busiest | 30.5, 32.5 | 28.7 | 24.1, 24.5 |
| The same build, a quarter of an hour later | 31.3, 33.5 | 28.3 | 24.2, 24.3 |

So the ratio to 0.6.0 was between 1.27 and 1.38 in five pairs, and 1.49 and 1.94 in two. The loans' own part of that is 6 to 18%.

A round had come to seem 10 ms long while it took 30, since that time ran from a block to its quorum, and had included the peers' epochs only by accident. Admission then allowed a third of the places that it meant to. The gain of mending that was not timed apart from the accounts'. Tripling the places by hand had given 30.9 against 29.8.

Beside a flood of 50,000 a second, the quiet treasuries' p50 and p99 were 112 and 349 ms with loans, and 126 and 474 without. In a run with 60,000, at a load average of 400, they were 896 and 2,278 with loans, 120 and 429 or 218 and 531 without, and 666 and 1,664 for 0.6.0. That run was not explained. The client had one core of its own, and may have been starved.

## What failed

| try | result |
|---|---|
| Several cores stow pools, save accounts and hash pages (`experiments/variants/plan-on-cores.patch`) | The same votes and checkpoints on any number of cores. But in `BenchmarkTreasuries`, with 1,400 requests an epoch, a request took 17.3, 17.9 and 18.4 µs on three cores, against 15.9, 17.4 and 17.5 on one. In the benchmark it gave 45.5 against 44.8. The likely cause is that an account must then be fetched back from another core's cache. |
| Rounds run two to four epochs further ahead | The plan idled less, but epochs were smaller, and a request cost more: 32.2 against 33.1, and 34.0 against 36.6. |
| Two to four more Ps, signing at nice 19, and a thread of its own for the plan | No gain: 33.1 against 33.2, and 44.3 against 45.5. |
| A linger as long as an epoch, so that fewer slots wait for an anchor | 29.9 and 34.0, against 32.1 and 34.3 |
| Profile-guided optimisation, on one core | 15.9 and 15.0, against 14.7 and 15.5. It makes a build eight times as long. |

## What stops it now

A signer uses about 2.2 cores. Signing is 42% of that, the plan 30% and the loop 10%. The plan is lent for 72 to 78% of the time, and near 90% in the busiest seconds. It spends 6 to 8% at home. For the rest it waits for an anchor, or for slower signers.

So the plan's one core binds first, and all three would bind about a quarter higher (computed). Beyond three cores only the plan counts.

Treasuries are not planned in parallel. The steps that touch only one treasury are about an eighth of the plan, and dividing them lost. All others number requests, templates or events across treasuries, share the epoch's budget, or spend an output of the same epoch by its txid. To divide those, each core would have to own its treasuries for good, and a merge would number their work. That changes what the plan derives, and on three cores it could gain only that quarter.

## The cost of a round

At 2,000 a second on one core, by `perf`:

| part | share of a signer |
|---|---|
| Links, most of it in the kernel | about 10% |
| Ed25519 | 7% |
| The tripwire | 2.5% |
| Reading the uptime: three system calls in each turn | 1.5% |
| Health | 1.2% |
| The status of each epoch | 0.3% |

The uptime is now read only when a wait needs it, and ten times a second to notice a step of the clock. It is most of what was found of the loss against 0.6.0.

## Wrong guesses

- **"The status of each epoch made the later code slower."** It costs 0.3%.
- **"Signing is starved by the Go scheduler."** In early runs signing lagged by two seconds while a signer used 1.2 cores. Other programs had taken up to half of each core, because the kernel ranks priorities only within a session.

## Tests

In the simulation, loans take random times. 297 seeds in ten ranges passed with them. Seed 79,000,032 ran out of 12 GiB: it restarts thirteen nodes dozens of times, with blocks of 768 KiB. The directed tests were also run once with loans forced on. Eleven failed. [Ten of those](#the-other-ten) fix counts, times or traces that loans change.

The eleventh shows a hole that is still open. In `TestANewerDiskThatIsAheadKeepsItsDataAmongRestoredOnes`, the newer disk's blocks draw the restored group on to about its own last round. If the group then comes to rest at exactly that disk's last epoch, which no quorum has attested, four statuses dissent there, and the disk is set aside. Without loans the calm network always rests one epoch later. With loans, 3 of 24 seeds rested on it. The rule itself has nothing to do with loans, so other jitter probably does the same, but that was not shown.

The signer's tests, and a benchmark with faults and backups, passed under the race detector with every epoch lent.

| planted bug | caught by |
|---|---|
| The reads that waited never run. | seed 79,000,040 |
| History is replayed during a loan. | seed 79,000,044 |
| A stream passes over what only the lent plan has. | `TestAStreamThatLagsWaitsForALoanAndMissesNothing` |
| A lent epoch is left out of the history. | seed 79,000,053 |

### The other ten

Each was run again with loans that take no time, and with loans of 1 ms. A random loan takes up to a hop, and one in sixteen takes over 40 ms. A later run found thirteen such tests. None showed a loss or a wrong answer.

| tests | cause |
|---|---|
| Rounds of a lone request, spare CPU, a flood's queue, signers without the ledger, and three of a peer's duties | They count rounds, batches or timeouts on a calm network. All pass when loans are short. |
| `TestFiveConnectedSignersResumeHoweverFarBehind` | The payment succeeds. Long loans leave 578 rounds in the gap, and the laggard then needs no copy, which the test expects. It passes when loans are short. |
| `TestALongReplayIsStoredAsItGoes` | The test's own script takes every reply of the liar for a chunk of history, and one was an offer. |
| `TestScenarios` | Steps that race come in another order. |
| `TestDistantSignersWaitLittleMoreThanTheFloor`, `TestARepeatedIDDoesNotHoldUpItsBatch` | **A loan costs a round, however short it is**, since the next block is made before it ends. On four sites that is 442 ms against an aim of 330. Only signers with several cores lend. |
| `TestChainsThatAReorganisationJoinsGetAChild/[22_22]` | **A stall that the plan can reach without a fault of the loan.** All 45 joined transactions became overdue in one epoch, and got 23 children at once. A node takes 64 in a cluster, so it refused four, and nothing was mined. With other timing two children came first, and made room. It is the known limit on joined chains, reached by their children. |
