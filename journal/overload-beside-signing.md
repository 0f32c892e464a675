# What slows an overloaded group, beside signing

Three known issues had no cause or no test. None is mended.

## Many groups on one host: the rounds

Seven signers, the ledger and the load shared two cores of a very busy machine. Each row is one run, stopped after a minute.

```sh
taskset -c 0,1 bin/quorate bench --groups 20 --treasuries 20 --skew 100 --total-coins 100000 --rate 700 --duration 20s
```

| build | finished after 30 s, of 14,153 |
|---|---|
| as it is | 546, 609 and 1,998 in three runs |
| no signing timeout under 20 s | 215 |
| eight times the [crowded pace](crowded-host.md), up to 700 ms | 3,929 |

In a profile of the collapse a signer had 0.21 of a core, and signing was under 3% of that. The rest was mostly the cost of rounds: the loop 41%, peers' links 19%, syncs of the log 16%, and seals 9%. It made about 100 rounds a second, at 2 ms each.

**The crowded pace has a ceiling that assumes whole cores.** For 20 groups on two cores that is 96 ms, at which rounds alone want twice what this signer got. A higher ceiling helped, but was no cure, and would slow a few groups beside one flood. It was not kept.

With all on one core, a signer had 0.12 of it. Under 3% of the requests were finished in four minutes, and most of the rest in the last 50 s of five and a half. The audit passed.

**A wrong guess.** The estimate of a signature's time stops at 1 ms. In the simulation, with 40 ms for each, every batch times out and all seven sign it: 25 are paid a second, of a possible 35. But the real signer counted only four timeouts.

The simulation gives rounds no cost. So the expected failure, `TestGroupsOnSharedCoresLeaveTimeForMoreThanRounds`, plays the pace against the measured costs.

## A backlog: admission by count

In the simulation, a backlog drained at 2,660 a second, of a possible 2,800. So little is wasted, [as on real processes](backlog-after-an-outage.md). But while the ledger is away, only a count bounds what the group acknowledges, however slowly it pays. `TestWhatASlowGroupTakesInAnOutageIsPaidWithinSeconds` is expected to fail: at 90% of capacity, a third of a 15 s outage's requests are unpaid 10 s after it. A bound by time would only move the wait to the clients, so none was built.

## Two signers' return: not reproduced

With 10,000 treasuries, two signers were killed for 10 s, three times in each run.

| build and load | longest pause in confirmations after each return, ms |
|---|---|
| 500 a second, 500,000 coins | 90, 63, 79 |
| 2,000 a second, 3 million coins | 117, 101, 160 |
| the same on 0.5.0 | 110, 136, 123 |

In six simulated returns, also with late or stuck feeds, every 100 ms had confirmations. The one pause of 1 s is still unexplained.
