# Why a small deficit made a long wait

**The problem.** Six seconds of late work had given the busiest treasuries waits of 39 s, and after an overload the group seemed to stay slow. A burst stages that on a nearly full group:

```sh
quorate bench --rate 10000 --burst 40000 --burst-at 4s --duration 18s --layout one-site --dead nearest --backup \
  --treasuries 10000 --skew 10000 --coin-skew 1e6 --total-coins 3000000 --addresses 1000000 --signer-cores 1 --answers=false
```

The other case is [the return to 200,000 requests](quiet-calls-after-an-outage.md) across regions. The machine was shared. One build cleared those in 13.8 s, and a nearly equal one in 19.2 s, so counts and shares of a profile say more than times. Every run that finished passed its audit.

## What a trace showed

**The group was not idle, and hardly slower.** After the burst its signers were 99% busy, and paid 11,000 a second. With 10,000 offered, four seconds of late work would take forty to pay.

**Going ahead moves the whole deficit to the few that don't.** After 10 s, all that waited in the client was the five busiest treasuries'. They have a quarter of the load, so they waited 14 s. In one queue everybody would have waited four (computed).

Three things made that worse, and were mended.

| waste | change | by itself |
|---|---|---|
| The busy treasuries' signing queues shared a quarter of the backlog's turns. Their batches timed out, and were then shared and submitted by three signers or all. | A backlog is signed oldest first, whichever queues it is in. | Across regions, timeouts fell from 136 to 236 a run to between 0 and 37. In an overload on one site, a payment was submitted 1.1 to 1.2 times, against 1.4. |
| A treasury was new work again as soon as its calls had left the client's stock. So the busy ones filled the queues for new work again and again. | It stays behind until they are answered, while the backlog is long. | Not timed alone |
| The newest and the shortest treasuries had two turns in three in the client. | Those two rules are deleted. The oldest go first, and treasuries with up to eight calls may go ahead. | With 45,000 on 11,500 a second, the p99 of ranks 11 to 100 fell from 12.0 to 8.8 s. That of the busiest ten was 10.5 and 11.3 s. One run each. |

Another change is for a start across regions. The limit on a backlog's unsubmitted requests began at 2,000 to 3,000, most of which were on their way. It now begins at 6,000.

**The cost.** More treasuries now share a lasting backlog. The median wait of ranks 101 to 1,000 was 3.1 s in that run. It had been 0.6 s, after a burst that was about as many seconds' work.

None of these rules acts beside a single flood. With `--rate 2000 --flood 20000` and backups, the quietest treasuries' p99 was 110 and 102 ms, between the release's runs of 96 and 195. An earlier pair, with cores that stalled, had 486 ms against 234 before these changes.

## Where the time goes

These are four returns to 200,000 requests, in the order old, new, new, old. The new build also has the cheaper nonces, markers and plan of the same period.

| | release 0.7.0 | now |
|---|---|---|
| time to clear, s | 17.9, 17.8 | 18.7, 17.4 |
| a signer's time in libsecp256k1, which is the least that it could take, s | 7.8, 7.6 | 8.6, 7.7 |
| all of a signer's work, over that | 2.08, 2.09 | 1.93, 1.96 |
| the two busiest signers, % of a core | 97 to 99 | 99 to 100 |
| the other three | 92 to 98 | 92 to 98 |
| the quiet treasuries' median wait, s | 0.88, 0.99 | 0.90, 0.87 |

So a request costs 0.93 of what it did, beside the same signature. The time to clear showed no gain, and **the aim of 0.9 is not met by these runs.** The cores were slower in the second. The first second or more after the return pays almost nothing. The last to finish are the two signers near the ledger, which also collect and serve the client.

## What was tried, and left

| try | result |
|---|---|
| Rounds of 90 ms in an overload, in place of 40 | At 20,000 offered, 15,198 a second against 15,035, and libsecp256k1 had 43.3% of the cores against 43.1. The quiet treasuries' p99 rose from 3.8 to 5.6 s. Switching among 25 to 140 ms every two seconds showed no gain beyond the noise. An earlier prototype's 1.1 to 1.2 times was not repeated. `experiments/variants/rounds-of-80-ms.patch` is the like. |
| A signer that trails at signing says that it is further away, so that others collect and take the client's calls | The five were 95 to 98% busy in three runs, and 89 to 98% in six without. That is within the noise, and one run had an unexplained wait of 2.8 s. It is `experiments/variants/trailing-signer-seems-far.patch`. |
| A first limit twice as high across regions | Rounds took 160 ms in place of 120 while the outage's deposits waited, and quiet treasuries waited over 2 s in both runs. The machine was overloaded then. |
| One queue for all but the quietest treasuries | Not built. It would spread a deficit evenly, but a few floods would then hold up every treasury of middle size. |

**What stands in the way.** The busiest treasuries still wait about three times the deficit while there is no headroom. Only spare capacity ends that. And a flood that is left alone in a shared group keeps its short rounds, so the last of a backlog can go at about two thirds of the full rate.

**Tests.** `TestABacklogIsSignedOldestFirstWhateverItsQueues`, `TestInALastingBacklogNoTreasuryIsOvertakenAgainAndAgain`, `TestATreasuryIsBehindUntilItIsAnsweredOrTheBacklogEnds` and `TestTheFirstLimitAllowsForDistance`.
