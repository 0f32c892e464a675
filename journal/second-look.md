# Refusing only on fresh knowledge

**Problem.** A refusal burns an id for ever. It was judged by the ledger as last reported and by the time as last agreed, and both can be far older than the request. A refill that was confirmed just before the ledger went out of reach got its payment refused. After an idle spell, liars could have a request judged an hour in the past.

| option | verdict |
|---|---|
| The receiving signer waits until it is up to date (0.1.0 did so for the time) | A liar doesn't wait, and anyone's batch can be sent through one. |
| Every block carries the ledger's head | A block doesn't show *when* its author asked, and asking for each block puts the ledger on the path of every request. |
| Record the request as pending, and decide it later | A new stored status, a queue without bound while the ledger is down, and a request that can be paid long after its client gave up. |
| Remember each doubtful id | A million-row file against an empty wallet needs a million entries. |
| **Remember the batch, and decide when it is ordered again** | 16 bytes of hash for up to 1,000 requests. Requests that fit pay nothing. |

## Details that each closed a hole

- **A table for each author**, expiring by that author's clock. With one shared table a liar can evict, or plant and withdraw, another's entries. With the group's time, an entry made just after an idle spell expires as the time catches up.
- **A full table keeps entries for 32 epochs.** With plain eviction, a flood of 30,000 single batches that return after 24 epochs pushes each out before its second look, and the test's flood doesn't finish.
- **A signer's oldest unapplied view is kept beside its latest.** Under a busy ledger the latest head is always ahead of the feed.
- **Five views, where three would include an honest one.** Five honest signers are the condition for progress anyway, and one honest signer's ledger connection may lag.

## The time

"The time rests on five fresh clocks" is not enough, which was my first guess. Two of five voters can lie low while two honest signers are late, and the fifth-highest clock is then stale although the epoch is committed. Waiting for the time to pass the voters' clocks would make every refusal wait for the slowest clock.

So there is a second figure: the third-lowest clock among the voters of the commit point. It is no earlier than an honest clock that was read after that epoch. A request is admitted by the earlier figure and refused by the later, and is undecided between them. The same figure dates amounts, and pulls back those that wrong clocks dated in the future.

The time itself is now held between the fifth-highest and the third-highest clock. Signers that have been silent for 64 epochs are left out. Otherwise two that died in a false future, with one liar, would hold it there.

## Approvals under a wrong time

| option for a pause | verdict |
|---|---|
| Ignore its expiry | Three lone votes, months apart, could be replayed into a pause. |
| Date it by the group's time | It needs a new command line, and outlives the false future by as long as that was wrong. |
| **A vote that is out of date counts for a day, once** | Each member's last four dates are kept, so a replay is known. |

For approvals that were dated in a false future, I first meant to shift them back when the time returns. A replay restores the signed date, so that needs a record of each. A horizon of 31 days needs none. At first an approval beyond it did not count at all. That voided the pending approval in release 0.1.0's stored cluster, which expires in a century, and `test/stored` failed. Such an approval is still its operator's consent to that very version, so now it counts, and only gives way first.

**Left as it is:** after an idle spell, liars can have an approval judged at the old time. They can thus complete, late, a change that they could have completed before it expired.
