# Pacing by the CPU that a process really gets did not stop the collapse

Many groups on shared cores [nearly stop](overload-beside-signing.md), and the crowded pace assumes whole cores. This attempt **did not mend it,** and the expected failure stays.

```sh
taskset -c 0,1 bin/quorate bench --groups 20 --treasuries 20 --skew 100 --total-coins 100000 --rate 700 --duration 20s
```

Each run had two cores to itself, and a signer got a quarter of one. The disk was shared with other heavy work, so only runs of one series can be compared, and those loosely.

| series | build | finished after 25 s, of 14,153 | p99, s |
|---|---|---|---|
| 1 | as it is | 1,449 | 35 |
| 1 | the crowd is divided by the process's share | 3,241 | 29 |
| 2 | the same, under `perf` for 10 s | 358 | 46 |
| 2 | the pace is 300 ms from the start | 11,376 | 13 |
| 3 | as it is | 2,501 | 54 |
| 3 | the share, and groups count for 5 s once the host is strained | 2,388 and 6,542 | 68 and 56 |

The share is the time that the process's threads ran, over the time that they ran or waited for a core. Its CPU time alone would not do: that falls as rounds lengthen, so beside any batch job the pace would rise without end. [The patch](../experiments/variants/crowd-by-share.patch) has both changes. It was not kept, since it showed no gain beyond the noise.

## Leads

- **The right pace helps only if it is there before the load.** In the first series, about 10,000 requests finished within 5 s once the collapse ended. So the cores can carry the load, and the collapse feeds itself.
- **Signers' polls for the chain of eras may be part of that.** In a profile of the collapse, TLS handshakes took 13% of the signers' time, and they were the clients in over a third of it. By reading, those are the polls of `host/polls.go`, which open a connection for each call.
- **The crowd is counted over 250 ms,** which is less than a round then takes. By reading, it can fall to zero in a collapse, which drops the strain.
