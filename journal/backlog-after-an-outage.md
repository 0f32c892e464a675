# Is the slow backlog after an outage wasted work?

The outside check of 0.3.0 had [waits of 17 to 42 s](independent-check.md#the-whole-check-on-427d80c) near capacity, and couldn't tell the group's share from that of its own capped resending. One waste was found and mended since: [duplicates on the ledger's link](swamped-ledger-link.md). This asks what is left. **It is lack of capacity.**

## Method

The whole cluster and its Go client share three cores. Three signers are killed after 5 s and started again after 13 s, while the load goes on.

```sh
printf 'at_ms,action,target,arg\n5000,kill,0 1 2,\n13000,restart,0 1 2,\n' > faults.csv
taskset -c 0-2 bin/quorate bench --rate RATE --duration 35s --coins 600000 --faults faults.csv
taskset -c 0-2 bin/quorate bench --rate 20000 --duration 8s --coins 600000   # the capacity
```

Other work used the same cores, lightly in the first series and heavily in the others. So the figure to compare is requests for each second of the signers' processor time. Wasted work would lower it.

| series | run | requests a core-second | rate while draining | longest wait, with the 8 s outage |
|---|---|---|---|---|
| 1 | no outage, overloaded | 3,034 | 7,416 | |
| | 4,500/s | 2,332 | about 9,000 | 10 s |
| | 6,500/s | 3,274 | about 9,800 | 11 s |
| 2 | no outage, overloaded | 2,570 | 6,089 | |
| | 4,500/s | 2,611 | 8,000, and then 3,800 as the machine filled | 11 s |
| | 6,500/s | 2,492 | about 3,500 | 38 s |
| 3 | no outage, overloaded | 2,548 | 4,716 | |
| | 4,500/s | 2,379 | about 4,100 | 14 s |

At 2,000/s the longest waits were 10, 12 and 14 s, and the backlog was gone 6, 7 and 17 s after the restart. The third series was stopped before its last run. Every audit passed.

## Reading

A request costs the same with an outage as without, even in the run that fell far behind. The figure at 4,500/s in the first series is lower because the group spent half of the run below capacity, where rounds are smaller.

So a backlog of rate × outage drains at capacity less the rate. At 60% of capacity that takes one and a half times the outage, and nobody waits much longer than the outage itself, since the oldest go first. At or above capacity it never drains. No change of the protocol alters that. Only speed, or shedding, does.

**Not shown:** separate machines, and the pause's 1 s when signers are short of a processor. A test would only show that a machine can be overloaded, so there is none.
