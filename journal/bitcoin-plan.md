# A plan that nodes relay, and stuck payments

## The problem
The plan chained on any output that a mempool held. 300 payments from one coin made a chain 88 deep, and Bitcoin Core takes 25, or from version 31 a cluster of 64. Nothing could raise a fee. Both need something that the plan didn't know: what is mined, as opposed to buried.

## What signers report
Each reports its node's tip, and all templates in flight that its blocks hold (`mined.go`). Three reports make a template mined.

| option | verdict |
|---|---|
| Count all that is unburied as unmined | Safe, but at depth 6 a chain grows once an hour, and mined payments would get children. |
| Report "mined" once, like "submitted" | The first design. A payment that a reorganisation unmines into a spike would never get a child. |
| Report the whole set at each block | Chosen. It is a few spans, and a reorganisation is just the next report. |

## Relay limits
The first design gave each unconfirmed coin a cluster, and let templates join clusters. But the pool picks by counts and sums for each value, and can't see where a coin comes from. A fourth stage in the pool would have cost the simulated ledger time on each coin.

So on Bitcoin the pool's stage "submitted" means mined. Fan-outs, merges, consolidations and sweeps then keep to the limits with no change. Only a payment that finds no mined coin chains, on one output (`relay.go`). Clusters are not stored: a pass that needs them derives them from the templates in flight (`cluster.go`). That takes time in proportion to the unmined templates, which a block keeps to a few thousand.

The first design had one child at the end of a chain pay for all of it, and named its own weak point: nodes lift one parent with one child, so an evicted chain can't come back. Its remedy, not to chain while fees rise, is no help against a sudden spike. Now every unmined template keeps its last output for a child of its own, and an evicted chain comes back link by link. The price is a second output of change while coins are scarce, and a child for each payment: about 525 vbytes at the high rate, where a shared child would come to about 300.

## Results
In the simulation, with seven signers, clusters of 25 and a depth of 3 (`miners_test.go`). Two signers are down during the spikes, which go from 2 to 200 and never end.

| case | blocks until all are mined | transactions | fees, satoshis |
|---|---|---|---|
| 1,000 payments from one coin, in one batch | 3 | 1,024 | 740,544 |
| The same, four at a time | 3 | 1,052 | 795,980 |
| Spike, 30 payments from 100 coins, evicted or not | 3 | 60 | 4,725,000 |
| Spike, 30 from one coin in a batch, all evicted | 6 | 62 | 5,634,300 |
| Spike, 30 from one coin one by one, all evicted | 8 | 60 | 4,995,900 |

On the simulated ledger `BenchmarkRequest` took 7.5 to 8.3 µs before and 7.3 to 8.8 after, in four alternating pairs. That is noise: in a profile the new checks are 0.5% of the samples.

## Wrong guesses
- **Equal pieces in a fan-out.** One of a small treasury's only coin could pay for its own child with no piece, and there was no mined coin to add. The last piece is now larger.
- **Never chain on a parent that pays too little.** Four tests on btcd hung: its estimate went from 1 to 6 just after the fan-out was planned, and payments then waited for a block although nodes would have taken them. It is now a preference. Only a parent that two blocks have passed over is shunned.
- **Patience in epochs.** A request that had waited 64 epochs stopped all later ones, and on Bitcoin every wait for a block is that long. It is now two blocks, and doesn't apply while coins are stuck, since a payee can cause that.
- **An entry with no events is no work.** With room for two entries, a simulated group applied a backlog of empty blocks at the pace of its idle delay, and missed promise 5. A feed that overflows now counts as awaited.
- **Coins are scarce when fewer than 16 are left.** The benchmark hung: of 1,500 payments from 410 coins, most used a coin up with nothing to chain on, and about 1,030 went out. Scarce now means fewer than the payments in flight, and all go.
- **A lost report is always repeated.** A signer whose blocks were all displaced then kept an idle group running.
- **An ancestor's cost includes its children.** After a reorganisation a child can be an ancestor too, and was paid for twice. A seed's bound on fees caught it.

## Spikes that come in steps
All the spikes above jump once. Staging a rate that doubles with each block, and merges, showed five faults.

| fault | before | after |
|---|---|---|
| A package within a quarter of the market never got a child. The steps left five payments at 192, under a market of 200. | None mined in 30 blocks | After six blocks any shortfall counts. All are mined in the next. |
| 22 chained payments leave room for three children, and the steps outran them all. | None mined in 30 blocks | The last bids the rate times the cluster's count. All are mined in 4. |
| Any request that waited for a block had stuck merges lifted. | 8,849,400 satoshis of fees for 40 payments | 3,004,036. A request must first wait four blocks, so one that does need the merge takes six. |
| A sweep didn't count as waiting. | The merged coins stayed with the closed group. | They are swept. |
| Core's calls refuse a transaction over 10,000 satoshis a vbyte, as the child of one over about 8,000 vbytes is at 300. | Read in its source, and shown on a model | Both calls lift that limit. |

Dropping the quarter altogether is simpler, but each wobble of the estimate would then nearly triple a payment's cost. For a cluster's last child, `max_fee_rate` outright is surest, but a cluster of two would always pay it. With the count, each member's share is about the price of an ordinary child.

A slow rise is dear, since each step buys a child: seven steps used the default budget up on 22 payments, and left seven waiting for the next day's.

## Seeds
From 450,000,000,000 on, the storms run on a ledger with Core's cluster limit, a floor, packages, a fee market and reorganisations. Of the last run of 600, which had 4,505 children and 611 packages, four failed, none on safety. One was the lost report. The others stand:

| seed ends in | what happens |
|---|---|
| 042 | Twin liars keep an idle group running rounds until the run's events are used up. It looks like the known bug. |
| 560, 585 | Signers have room for two entries, not 4,096, and the blocks of an outage take too long to apply. |

In an earlier run, 357 left requests undecided: after a clock was set back, two estimates of the volume limit's room differed for longer than the run waits. I saw no part of Bitcoin in that, but didn't prove it. Any change to the messages moves these seeds.

After the changes for spikes in steps, 598 of the 600 pass. 560 still fails, though it makes steady progress. With the real room, five signers apply a backlog of 5,096 blocks within 10 s. The other is 050, which failed before those changes too: two copies of one liar keep an idle group running.

## What is left
A payment that is evicted together with its first child can't be lifted, since a package has one generation. Hence the overshoot by half. Sweeps have no change, and so no child. Core was never run, so the model of it is only as right as my reading; mainnet therefore needs a setting that says so.

## The rules as they ended

- A payment takes mined coins if it can, and otherwise one unmined output. It leaves room for three children, so one coin pays up to 22 requests before the next block.
- Further requests stay `received` until a block comes. Large coins are split meanwhile: in the simulation, 1,000 payments from one coin were mined in three blocks.
- A payment always has change. While coins are scarce it has two such outputs: one for the next payment, and one for a child.

A payment is stuck when two blocks have passed it over, and the agreed fee rate is over a quarter above its own. After six blocks, any higher rate is enough. The group then signs a *child*, which spends its change and, if need be, up to four mined coins. The child pays for both at one and a half times the rate, up to `max_fee_rate`. The request's txid stays. If fees rise again, the child gets a child. The last child that fits a cluster multiplies the rate by the number of transactions there, again up to `max_fee_rate`.

A fan-out or a merge gets a child only if a request or a sweep is waiting for coins.
