# Order first, then plan

Seven signers must agree on which coins pay each request. They can each pick from their own view and
vote on the result, as the reference system (Igra) does, or agree on the order of requests and derive
the picks from it. Quorate does the second.

## What slows the reference

The figures in this section come from an earlier study, which read Igra's source and timed a Go model
of its coin selection. They were not measured again here, and Igra itself was never run.

Its signature merges share a lock, and it gossips its whole pending state, so those look like the
limits. They are real, but a signer never gets far enough to feel them. To make signers with no common
order arrive at the same coins, it ranks every coin by a hash seeded with the request and the round.
That is a full sort of the pool, after a full download of it, for every attempt at every request. The
study timed one such sort at 48 ms for 10,000 coins, 7.2 s for a million and 275 s for 30 million,
against a round timeout of 5 s. Behind that stands a cap on gossip that works out to about 3 requests
a second.

So the cost comes from the way of agreeing. Once the order is agreed, no ranking is needed: any
deterministic pick gives the same coin everywhere, and the cheapest one, the head of a queue on disk,
costs the same for any size of pool. The coin leaves its queue in the step that plans it, so two
requests can't hold one coin, and one vote on a hash chain covers every request so far.

## The two designs, with the sort taken away

`experiments/reference` gives voting per request its best case: a constant-time pick, local
reservations, signers that adopt the first vote they see if its coin is free, a split vote retried at
once, and perfect knowledge of who is dead. Nobody lies, nothing is lost, and CPU is free. As in Igra,
a request is abandoned after four rounds, which counts as stuck.

Two picks were tried: the oldest free coin, which is what a shelf on disk offers cheaply, and a hashed
probe into the coins that would fit the payment (30,000 or 30 million of them). Each row is 40,000
one-input requests, with a 1 ms fsync and a 1 s ledger delay. The wait ends when the signer that took
the request knows that it is committed. "Order first" is a model of the rounds' timing. Its zeros hold
by construction; the seeded simulation checks them on the real code. It also runs rounds while idle,
which the real signer doesn't.

```
go run ./experiments/reference     # about three minutes
```

| requests/s | one-way ms | alive | design | re-proposals | stuck | p50 / p99 ms | messages each |
|---|---|---|---|---|---|---|---|
| 20 | 0.5 | 7 | vote, oldest coin | 222 | 74 | 3 / 3 | 42.23 |
| 20 | 0.5 | 7 | vote, hashed over 30,000 | 0 | 0 | 3 / 3 | 42.00 |
| 20 | 0.5 | 7 | vote, hashed over 30 million | 0 | 0 | 3 / 3 | 42.00 |
| 20 | 0.5 | 7 | order first | 0 | 0 | 18 / 20 | 522.83 |
| 2000 | 0.5 | 7 | vote, oldest coin | 95568 | 30800 | never / never | 142.35 |
| 2000 | 0.5 | 7 | vote, hashed over 30,000 | 2 | 0 | 3 / 3 | 42.00 |
| 2000 | 0.5 | 7 | vote, hashed over 30 million | 0 | 0 | 3 / 3 | 42.00 |
| 2000 | 0.5 | 7 | order first | 0 | 0 | 18 / 20 | 5.23 |
| 20000 | 0.5 | 7 | vote, oldest coin | 115131 | 38377 | never / never | 162.89 |
| 20000 | 0.5 | 7 | vote, hashed over 30,000 | 8 | 0 | 3 / 3 | 42.01 |
| 20000 | 0.5 | 7 | vote, hashed over 30 million | 0 | 0 | 3 / 3 | 42.00 |
| 20000 | 0.5 | 7 | order first | 0 | 0 | 18 / 20 | 0.53 |
| 20 | 40 | 7 | vote, oldest coin | 38677 | 10453 | 112 / never | 82.61 |
| 20 | 40 | 7 | vote, hashed over 30,000 | 0 | 0 | 104 / 114 | 42.00 |
| 20 | 40 | 7 | vote, hashed over 30 million | 0 | 0 | 104 / 114 | 42.00 |
| 20 | 40 | 7 | order first | 0 | 0 | 266 / 300 | 35.32 |
| 2000 | 40 | 7 | vote, oldest coin | 117951 | 39317 | never / never | 165.85 |
| 2000 | 40 | 7 | vote, hashed over 30,000 | 16 | 0 | 104 / 114 | 42.02 |
| 2000 | 40 | 7 | vote, hashed over 30 million | 0 | 0 | 104 / 114 | 42.00 |
| 2000 | 40 | 7 | order first | 0 | 0 | 266 / 299 | 0.36 |
| 20000 | 40 | 7 | vote, oldest coin | 119292 | 39764 | never / never | 167.26 |
| 20000 | 40 | 7 | vote, hashed over 30,000 | 939 | 0 | 104 / 166 | 42.99 |
| 20000 | 40 | 7 | vote, hashed over 30 million | 0 | 0 | 104 / 114 | 42.00 |
| 20000 | 40 | 7 | order first | 0 | 0 | 266 / 299 | 0.04 |
| 2000 | 40 | 5 | vote, oldest coin | 118199 | 38957 | never / never | 79.10 |
| 2000 | 40 | 5 | vote, hashed over 30,000 | 350 | 0 | 111 / 121 | 20.18 |
| 2000 | 40 | 5 | vote, hashed over 30 million | 0 | 0 | 111 / 121 | 20.00 |
| 2000 | 40 | 5 | order first | 0 | 0 | 263 / 298 | 0.17 |
| 20000 | 40 | 5 | vote, oldest coin | 119371 | 39639 | never / never | 79.69 |
| 20000 | 40 | 5 | vote, hashed over 30,000 | 9140 | 60 | 112 / 235 | 24.57 |
| 20000 | 40 | 5 | vote, hashed over 30 million | 6 | 0 | 111 / 121 | 20.00 |
| 20000 | 40 | 5 | order first | 0 | 0 | 263 / 298 | 0.02 |

## What it shows

- With a queue as the pick, voting collapses as soon as two requests overlap: a quarter are stuck at 20
  a second across regions, and three quarters at 2,000 a second within one site.
- With a hashed pick over a large pool, voting works, and it waits less than ordering does: two
  message delays against about four and a half. That was not the expected result.
- The hashed pick degrades as the suitable coins get few and the delay grows. At 20,000 a second across
  regions with two signers dead, 30,000 suitable coins give 23 re-proposals for each 100 requests, and 60
  stuck requests. A 4-1 split can't be undone, because the two dead signers may have made it a quorum.
- Voting sends 42 votes for each request at any load. They can share packets, but each must be
  tracked and stored. Ordering sends 42 blocks a round, whatever they hold.

## Why order first

It costs 15 ms in one site and 160 ms across regions in this model, and that is inside the targets. In
return nothing is ever stuck, the pick is free to serve fees and pool health rather than agreement, and
the pool needs no random access. The model also leaves out what voting per request handles worst:
payments with several inputs, liars that split votes on purpose, and decisions that depend on all earlier
requests (is there enough money, is the daily limit reached, which of two uses of an id came first).
Each of those needs an order anyway.
