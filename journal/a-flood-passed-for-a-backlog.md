# A flood passed for a backlog

**The problem.** After [new work came to go ahead of a backlog](new-work-ahead-of-a-backlog.md), a group beside `--flood 20000` paid 14,900 a second, against 18,300 before.

```sh
quorate bench --rate 2000 --flood 20000 --duration 7s --signer-cores 1 --treasuries 10000 --skew 10000 \
  --coin-skew 1e6 --total-coins 3000000 --addresses 1000000
```

**The wrong guess** was the allowance that all floods share. But that is always more than one flood's own, so it can't bind a single one.

Rounds take 22 ms in place of 10 while the backlogs' signing queue is longer than the common one. A flood sends bulk batches, so its requester counts as behind. Its first 128 templates go into the backlogs' queue before it gets a queue of its own, and the common queue is often shorter than that. A flood may have only what is paid in 100 ms unsubmitted, so longer rounds cap its rate.

| single runs | confirmed a second | the quietest 9,000 treasuries' p99, ms |
|---|---|---|
| before | 15,165 | 112 |
| the next run, with the longer rounds switched off | 17,659 | 91 |
| **minutes later: longer rounds only once that queue has over 512** | 18,051 | 91 |

## What the rules for backlogs cost

The client, the replica and the cosigner each have a rule for backlogs, and I had expected to find CPU in them. In a profile of a signer that clears a backlog, all of admission takes 0.5%, planning the signing 0.6%, and settling it 0.7%. So they stay. Each orders another queue, and [each was needed](new-work-ahead-of-a-backlog.md#where-the-quiet-treasury-waited).

**Test.** `TestAFloodIsNoBacklogOfManyTreasuries`.
