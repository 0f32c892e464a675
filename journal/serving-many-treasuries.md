# Serving many treasuries from one signer

**Problem.** The signer knew one policy, and kept a lane, a signing queue and a stream's scan for each requester. A group now has 10,000 treasuries, and one back end may have a key in all of them.

## What is signed

| option | verdict |
|---|---|
| One batch for each treasury, with `/N` in the audience | It is all that a single treasury's client needs, so it stays. But every signer checks every signature, at about 80 µs. Quiet treasuries would each pay that for one withdrawal. |
| Only a field in each item, under the group's audience | A body without the field, posted at `ADDRESS.7`, would be paid by treasury 0, or need a special refusal that a faulty signer could skip. |
| Both | Chosen. The audience gives the default, an item may name another, and both are under the signature. |

Blocks carry the batch's number, so their validity needs no state. Plans 1 to 4 read batches with `ReadSingleBatch`: there `"treasury":0` was an unknown field, and paying it on a replay would change history.

A credential for `/all` is good at every path. Otherwise a back end would sign 10,000 credentials, and each signer would check them all.

## The index of keys

The API must turn a stranger away without a visit to the loop. A cache of keys, filled on demand, would cost each first call a turn of the loop, and can't answer "does any treasury list this key". So `core/access` indexes all policies at start, and follows the treasuries that each epoch amends.

## Whose share a batch takes

A signed batch can't be split, so it has one place in each queue.

- By its key: a flood in one treasury holds up the back end's other 9,999.
- By the treasury with the most items: with even traffic each batch lands in a new, empty lane. An empty lane is always admitted, so overload has no limit.
- By the treasury with more than half, and otherwise by its key: chosen. The key must be listed there, or anyone could use up a neighbour's share with junk.

The rule "nobody holds more than is left free" stays. To share by treasury first, a part of what a requester's fellows hold counts against it. With a half, `TestOneRequestersFloodShutsOutNoOther` failed: the flood's fellow got 1,002 of its 1,024 calls. With a quarter it passes, and a treasury leaves a fifth of any queue free.

## Signing queues

The cosigner kept a queue for each requester, searched them in a list, and cut jobs from one queue at a time. With thousands of owners every job would be one signature. Now owners with under 128 unsettled templates share a common queue, once there are four queues. It gets every other turn. Signing sets depend on template numbers alone, so signers needn't agree on the queues.

## Balances at an epoch

Clients compare signers' balances at one epoch. Keeping each touched treasury's figures for every epoch would take about 150 MB at 20,000 a second (computed: 250 bytes for 30 s). The client always asks for the present balance first. So a signer keeps a treasury's figures for 5 s from such a read, for 64 treasuries at most.

## Streams

Parking idle streams, to wake them by treasury, was not built. Each stream has ten heartbeats a second, so writes bound their number long before scans do. Records are read once for all streams that keep up, and a stream passes over another treasury's event by comparing a number.

## What the tests found

The first run of `TestStreamsAndListsShowOnlyTheirTreasuries` showed treasury 3's requests in treasury 0's stream. The plan gave records a bare name, and a record's treasury is read from its name. A typed field would have made that mistake harder.

## The Python client

A client that uses only treasury 0 makes the calls that it always did. The first withdrawal from another treasury moves its stream to `ADDRESS.all`. That must begin a new run, since the old one lacks the other treasuries' confirmations. The verifier refuses a name with a slash: `2/shop` in treasury 0 has the same leaf as `shop` in treasury 2.

## Measurements

All seven signers, the ledger and the load shared four cores, on a machine whose load average was 40 to 250. So these compare cases, and can't show that a target is met. Each is one run, unless it lists several.

| `scripts/cases/neighbour --coins 200000 --duration 9s` with | flood, a second | quiet p50 and p99, ms |
|---|---|---|
| `--rate 20000`: another key in the flooded treasury | 8,230 | 288, 602 |
| `--rate 20000 --treasuries 10000`: the flood's own key and client | 7,913 | 227, 544 |
| `--rate 20000 --alone` | 6,349 | |
| `--rate 8000 --alone --treasuries 10000 --spread` | 2,264 | |
| The same at `--rate 20000`, for 14 s | 4,324 | |

A flood under the same key costs the other treasuries no more than one under another key does. An even load on 10,000 treasuries got 36% and 68% of one treasury's rate, against an aim of 70%.

`quorate bench --rate 2000` had a p99 of 125 ms on those cores. With `--treasuries 10000 --skew 10000 --total-coins 400000` it saturated them, at 1,420 to 1,800 a second and a p99 of 3.6 to 7.4 s. One signer's CPU then went to:

| part | share |
|---|---|
| Flushing the plan, of which `Pool.Save` is half | 23% |
| Applying epochs | 16% |
| Signing | 15% |
| Reclaiming volumes | 7% |
| The collector | 7% |
| Deriving homes again for each signature and transaction, partly within signing | 7% |

I had expected lanes, signing queues and the index of keys to show. None did. The cost is in rewriting each touched treasury's head five times a second.

**A failed fix.** `Pool.Save` misses the cache three times for each shelf, so I copied unchanged shelves from the last save's bytes (`experiments/variants/pool-image.patch`). Its share stayed at 13%, since shelves with an open queue still counted as changed. Without that, flushing 2,000 requests in `BenchmarkTreasuries` took 127, 151 and 146 ms, against 146, 154 and 149, for 12 MiB more. That is within the noise, so it was left out.

Not tried: keeping the homes' witness scripts in the deriver, and flushing only the treasuries that have gone quiet, so that a busy one is written once for each checkpoint.
