# Tuning numbers and timings

The manual says what a user sees and must do. These are the numbers and smaller rules behind that, with their measurements unchanged.

## Shares of each queue

A request passes through these queues, and each is shared.

**Waiting for a block.** Each requester has a lane, and lanes take turns. A lane holds what the signer has taken from it in the last half second, and what its next eight blocks will take, up to 16,000 requests. Past that a call gets `overloaded` at once. An [`undecided`](../docs/api.md#errors) batch that is ordered again goes to the front of its lane.

**Admitted, and not yet on the ledger.** One requester alone may have what the group has submitted in the last second, or in 20 rounds if that is longer. That limit is at least 2,000, and at most 30,000 for each core, up to four cores. While the group is shared, it is what passes in about 100 ms, and at least 2,000 for each core. Nobody may hold more than is left free of twice the limit, so floods settle at equal shares. The wait for a block follows the same rule. After an outage of the ledger others may hold more, and each requester may still have a 64th of the limit.

**Signing.** Lanes take turns, 64 to 160 inputs at a time, behind at most 20 ms of work that has begun. A lane with up to 256 inputs goes first. While the group is shared, the worker gives way after each 32. A [shared transaction](../docs/treasury.md#shared-transactions) pays for one requester only. The groups of a process take turns likewise.

**Waiting for coins, and the ledger's feed.** These are first come, first served, so they are kept short. As the first nears 1,000 requests for each core, each requester is slowed to about one request a block at each signer. As the feed nears 120,000 events, it is slowed to 250 a round. While only one key sends, the feed may hold twice that.

**Rounds.** While two keys have lately sent requests, rounds are paced at 10 ms at most. One requester then gets 64,000 places a second in the order, or half as many again as were lately ordered, up to 3,000 a round. A request takes one place, and a refusal for funds two.

- Under a policy with `share_up_to`, the queues for each core are that many times longer, up to four times, and rounds are paced at 10 ms at most.

## A quiet requester beside a flood

```sh
make build
taskset -c 20-31 go run ./scripts/cases/neighbour --duration 9s --coins 400000 FLAGS
```

It starts seven signers with one core each, fsync and TLS, and a ledger with no delay. A quiet requester sends 50 withdrawals a second, and its wait runs from when each is due until it is confirmed. The runs took 9 s each, at commit 006450d, on a 32-core AMD EPYC machine whose other cores were busy.

| flood | flags | quiet p99, ms | flood, thousands a second |
|---|---|---|---|
| alone, for the capacity | `--rate 90000 --alone` | | 38.8, 36.4, 36.5, 37.7 |
| over twice the capacity | `--rate 90000` | 203, 208, 208 | 33.4, 36.6, 37.3 |
| a payout file | | 192, 194, 171 | 34.2, 34.3, 35.8 |
| in another group of the processes | `--rate 90000 --groups` | 237 | 33.3 |
| from 5,000 coins | `--rate 90000 --coins 5000` | 205 | 30.7 |
| of refusals, alone | `--rate 200000 --unfunded --alone` | | 80.8 |
| of refusals | `--rate 200000 --unfunded` | 149 | 115.1 |

With enough coins, a flood of payments beside a quiet requester gets 89 to 100% of the mean capacity. Refusals run faster beside one than alone, because rounds are then shorter. Where other work shares the disk, the quiet p99 has reached 3.5 s: [the journal](fair-shares.md#on-a-busy-machine) has such runs, and other kinds of flood.

## The Go runtime

The signer tunes the Go runtime, unless these variables are set:

| variable | without it |
|---|---|
| `GOGC`, `GOMEMLIMIT` | About 400, under the limit from `memory_mib`. Both vary a little at each start, so that signers collect at different moments. |
| `GOMAXPROCS` | With several cores, one more than it has |
| `GODEBUG=disablethp=1` | On Linux the heap asks for transparent huge pages, which gain about a tenth at full load. Memory may then stay near its peak after a burst, and the heap may wait while the kernel compacts memory. |

## Open files

| for | files |
|---|---|
| Each 5-of-7 group: its folder, its feed and its peers | 45 |
| Open tables of all groups | 1/8 of the limit, up to 16,384 |
| Calls to ledger nodes; more wait their turn | 1/16, up to 2,048 |
| Peers' handshakes; overlapping dials to silent peers | 1/16 each, up to 1,024 |
| Admin connections | 1/16, up to 256 |
| API connections | the rest but 32, up to 16,384 |

A full port drops an old connection, never the new one. Clients connect again by themselves, and the log says `too many connections` once a minute.

- A connection is *unauthenticated* until one of its calls has a good signature, credential or token. Those get half of a port's share, up to 2,048, and displace only each other. One that is in a handshake or a call first gets up to a quarter of a second, and any other up to 20 ms. At most 128 of them may have sent over 64 KiB of URL and headers.
- Among the others, an idle connection goes before one with a call in progress.
- Within each class, the address that holds the most loses its oldest.

## How long commands take

One run each, by `/usr/bin/time`, against `quorate dev` (ledger delay 100 ms). The machine was a 32-core AMD EPYC that was busy with other work, and nothing was pinned, so these show the scale and are not a benchmark.

| command | time | peak memory |
|---|---|---|
| `status`, `balance`, `health`, `rules show`, `withdraw` | 0.01 to 0.02 s | 32 MiB |
| `withdraw --wait` | 0.13 s | 30 MiB |
| `keygen signer`, with a passphrase | 1.2 s | 286 MiB |
| `withdraw --file`, 500,000 rows (on four cores with the group, as are the next two) | 67 s | 850 MiB |
| `withdraw --file --dry-run`: 100,000 rows, 1,000,000 rows | 1.9 s, 12 s | 830 MiB |
| the same after 500,000 requests: 10 rows, 100,000, 1,000,000 | 1.4 s, 6.9 s, 23 s | 1,050 MiB |
| `list --limit 0`, 100,000 requests | 1.7 s | 35 MiB |
| `events --after 0 --follow=false`, the same requests | 2.1 s | 36 MiB |
| `audit --export`, the same requests | 2.0 s | 76 MiB |

## Where a receipt comes from

| the request | its receipt comes from | that takes |
|---|---|---|
| is recent: within 30 s, and the latest 4,096 links or 131,072 requests of its chain | the signer's memory | nothing |
| is older, cancelled, or from before a restart | signers that read their own records, and sign *on demand* | one exchange with the peers and no round; three signers in touch |

Calls share an exchange, up to 4,096 requests in each. A signer waits 1 s for it at most, and then answers without a receipt. It spends at most a tenth of a core on each peer's queries.

## Catching up

| situation | what the signer does by itself |
|---|---|
| up to 64 epochs behind | Fetches blocks. It asks the next peer for all since a round only when the last one's answer has ended, or after 500 ms. |
| further behind | Replays certified epochs from any one peer's *history*. Epochs that no peer can certify come as blocks. If 250 ms of replay closes under an eighth of the gap, it copies the state. |
| history gone, or an empty disk | Copies the parts of any one peer's certified checkpoint that differ from its own, from all peers that hold it. [Old records](../docs/backup.md#old-records) follow later. While its order moves, that must be at least 64 epochs ahead. Only `quorate init` and `fleet start --found` start a history. |
| torn last write | Drops it. |
| other damage | [Repairs it](../docs/protocol.md#damage) from its peers, and keeps the rest. |
| full disk, failed fsync | Stops, having sent nothing that depended on the write. |

A signer writes history only while some member hasn't attested its latest checkpoint, and keeps the latest 768 MiB. It keeps none for a member that was silent through 32 MiB of it, since a copy is then quicker.

An epoch is a checkpoint after 512 epochs or 1 MiB of payloads. The state is hashed in segments of up to 64 pages, and the checkpoint's link covers the list of those hashes.

A copy is checked segment by segment, and is stored beside the signer's own state, which stays in use. Only a whole copy replaces that, and only with a later state. It resumes after a crash, or with another peer. Until it is installed it takes as much disk as the segments that differ.

One peer names the checkpoint, and gives the parts of its *manifest*, the list of segments' hashes, that differ. Every peer that holds the same checkpoint is then asked for different segments. A slow or false source is replaced. History and copies have connections of their own, and while a peer copies, its sources keep up to 2 GiB more history.

## Rounds, overload and background work

With five blocks of a round in hand, a signer *lingers* about one round time for peers that have lately been punctual. While decisions fall behind, the linger doubles, up to 2 s.

A signer fetches the parents that it lacks. If it gets an author's blocks only that way, the link is cut, and it takes a *lease*: a peer passes on that author's next 32 rounds.

A signer drops an ordered block 16 epochs after every peer is past it, and after 80 in any case. So a block may lack a parent, but only in a slot that a certified epoch settled. A signer stores that certificate before it builds on the block.

Entries take effect in order, so `confirmed` waits for any backlog of deposits. Signing doesn't: a signer keeps 500,000 events, reads only the spends of the rest, and fetches those entries again later.

Where signers are far apart, they also attest between blocks, in a *notice*. A signer first stores that point of the feed. After a restart the ledger must still have it, unless the order has confirmed all of the notice's payments.

All groups of a process share one budget for work that is not paying. It gets what keeps the process under 70% of its cores, up to a third of them. Serving a peer that catches up comes first. Reclaiming the disk and the scrub each keep a small share, however busy the process is.

| limit, for each signer | past it |
|---|---|
| A requester's [share](../docs/fairness.md) of what is admitted and not yet on the ledger (300,000 requests in all while the ledger is out of reach) | Its new requests stay in the queue. |
| 300,000 admitted requests waiting for coins or a resume | The same, for all. |
| About half a second of a requester's queue, or the [limits on calls](../docs/api.md#calls); inside a signer, 32,768 open calls of all kinds | `overloaded` at once, with a time to retry that grows with the number turned away. |
| 5 s for a call | `overloaded`, `no_quorum` or `timeout`. |
| 2 s with work to do and nothing ordered | `no_quorum` at once. |

After each of these errors the outcome is unknown, and the client sends the same id again.

- A batch that only repeats known requests doesn't queue: it is answered [as a read is](../docs/reads.md).
- A copy of a batch that is under way at the same signer waits for that one.
- TLS handshakes go eight at a time between the signer's other work, newest first.
- Calls with unknown keys can make an idle group run rounds, for at most four reads a second at each signer.

## The plan's steps and bounds

| step | rule |
|---|---|
| version | The [plan's rules](../docs/treasury.md#versions-of-the-plan) that the epoch before agreed on take effect. |
| time | It moves forward when five signers' latest clocks are past it, and back when five are behind it. A signer with no block in 64 epochs counts as behind. A block that is ordered after its author's later vote gives no clock and no fee rate. |
| votes | Five matching votes commit an epoch and all before it. |
| approvals | Three pause payouts. Five resume them, cancel requests or replace the policy, [a vote later](late-approvals.md). Each change raises the policy's version, which voids all earlier approvals. |
| reports | Three matching reports mark a template `submitted`, or apply the ledger's next entry. They must match in the ledger's hash too. A report waits until the templates that it names are committed. |
| fee rate | The median of the signers' latest rates, within the policy's bounds. A rate lapses after 64 epochs without a block, or when its signer's clock trails by a minute. With fewer than five rates, it moves only as far as three bear out. |
| held requests | Those that the rules would admit again are [released](../docs/treasury.md#held-requests). |
| admission | Each new id is admitted, refused, [pending](../docs/control.md#review) or [left open](../docs/api.md#errors). Its event is logged at once, so the figures and the cursor agree. |
| planning | Admitted requests get templates, unless payouts are paused. |

An approval counts until it expires by the group's time. That time can be old, so a change other than a pause takes effect only when the epoch that completed it is committed, and if its approvals are still in date by three voters' clocks.

An approval that expires more than 31 days ahead is the first to give way to a member's others, since a wrong clock may have dated it. A pause must work whatever that time is, so a vote to pause that is out of date when it first arrives counts for a day. A replay renews nothing.

An epoch *wakes* only the treasuries that its requests, approvals, templates or deposits name, and those with work left over. Others cost nothing, and catch up with the time and the fee rate when they are next woken. Those with held or blocked requests are also looked at in turn, 16 to an epoch.

| shared | rule |
|---|---|
| planning | Woken treasuries share the epoch's work evenly, the least busy first. Each gets at least 16 requests and inputs, and at most two consolidations. |
| unconfirmed templates, undecided batches | A treasury may have as many as the group still has room for, out of twice its own [limit](../docs/treasury.md#limits). |
| the ledger's feed | It has one order, so a flood of deposits delays the confirmations behind it. |

| | |
|---|---|
| treasuries | 1,048,576 in a group, with 100 million deposit addresses in all. About 16,000 stay in memory. |
| inputs in a template | 128 |
| amount in a template | 21 million bitcoin, without change |
| waiting requests | 1,048,576 for each treasury, held ones included. Those that a close gave up don't count, and `held` has their sum up to 2^62 − 1 satoshis. |
| requests in a template | 500, which with those inputs is a standard size in any group |
| unconfirmed templates | 1,048,576 for each treasury, and as many requests in them, at about 450 bytes of memory a template and 110 for each further request; further requests wait on disk |
| work in an epoch | about 4,096 requests and inputs, or 16,384 requests that share transactions, and 16,384 ledger events; the rest goes to the next |
| payments that need consolidation | Served [mostly in turn](coin-selection.md#the-rules-in-plan-5-with-an-example), in a time that grows with their coins. Each trip to the ledger merges up to 4,096 coins in an idle group, and 64 while other payments are being signed. One of 40,000 coins took 4.7 s, in a single run of an idle group on six cores, 100 ms from its ledger. |
| chains of unconfirmed transactions | none on the simulated ledger; on Bitcoin, the charter's [relay limits](../docs/bitcoin.md#relay-limits) |
| approvals kept | for each member, four of policies and four to pause or resume; the first to expire gives way |
| undecided batches remembered | 4,096 for each signer and treasury, for a minute; past it, a new batch waits for a place |
| ids | never forgotten; see [old ids](../docs/treasury.md#old-ids) |

## The pace of rounds

Rounds run only while something is pending, 4 to 50 ms apart. Work that no client waits for, such as a deposit, starts one after an *idle delay* of 20 ms to 1 s.

## Filters of ids

Each id has 2 bytes in a Bloom filter. With the default memory, the filters of about 134 million ids fit there. Beyond that, a new id costs one read of the disk.
