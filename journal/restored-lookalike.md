# A restored group took an old payment for a new request's

**Found by** an independent tester of the operators' tools. A group paid one id, was restored to before that, and started while the ledger was down. It admitted another id with the same address and amount, and called it `confirmed` with the first one's transaction. A retry of the first was then paid again.

**Cause.** After a second without the ledger, a signer took requests unchecked. The plan is deterministic and a transaction doesn't name its request, so the forgotten transaction became a known one.

**Fix.** No new request is taken until the signer has vetted the ledger in this run, or three peers have in theirs. A block's `Unsure` flag now also covers the vetting, so no message changes. Repeats of known ids, reads and approvals are answered as before.

| way in which a restored group could go wrong | now |
|---|---|
| It admits a lookalike before it has seen the ledger | Refused |
| It halts, restarts without the ledger, and serves | [The halt is stored](restored-and-undone.md) |
| It halts on a spend in the mempool, which the ledger then loses | The same |
| A liar, or a signer of 0.3.0, orders the lookalike | Mended later, by [a tag](tagged-payments.md) |
| A lookalike was in the backup, unplanned, and the forgotten id had overtaken it | The same |
| It reads out old statuses while the ledger is down | As before. Refusing would stop all reads after any restart of the group in an outage. |

Those two ways had these mends, of which none was built then:

| way | why not |
|---|---|
| A transaction commits to its request's id, say in its lock time | It is the true cure, but changes every template. |
| Halt on any spend that is older than its template | A signer can't tell that from one that five peers signed while it had no ledger, and a false halt is now stored. |
| Store which templates were planned unchecked, and accept those from the ledger only on three peers' word | In 3-of-5, or beside one old disk, too few of a template's signers may be in touch. An ordinary restart could then stall a sound group. |

**Test.** The simulation's seeds from 900,000,000,000 on offer a lookalike throughout. They find `old-admit-unvetted` within ten seeds.

**Cost.** No speed. If fewer than three running signers have seen the ledger since their start, new requests get `unavailable` until it is back. They could not have been paid before then anyway.
