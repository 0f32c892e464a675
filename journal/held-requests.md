# Holding the requests of a stolen key

**Problem.** The runbook said: pause, remove the key, resume. A thief who asks for all of `spendable` has a request that waits while coins are merged, so the pause catches it with no template. But an admitted request was always paid, so the resume emptied the treasury. The docs had waved this away: requests are "nearly always" planned at once. The thief chooses not to be.

A request can't be refused after its acknowledgement, since status only moves forward. It can stay `received`.

## When to hold

| option | why not, or why |
|---|---|
| Whenever a key is removed | A routine rotation would strand whatever was gathering or waiting for coins. |
| When a policy that removes it takes effect in a pause | Operators in a hurry may remove first. So may a group that is still under version 2. |
| Operators name the requests | A new kind of approval, and one request that they overlook is paid. |
| **While paused, the backlog has no request whose key is unlisted** | It is a property of the state, so the order of the steps doesn't matter. It is restored after each change, since all three can take effect in one epoch. |

The price: a rotation, and then an unrelated pause while that key's requests still wait, holds those too. `resume` shows it, and listing the key undoes it.

## Which key signed

Records had a name and no key. Holding by name would strand the requests of a requester's other keys, and never release them. But a record without a template has 32 unused bytes, where its txid will go. The key waits there, so records don't grow and a settled one is as before.

Earlier versions left zeros. Such a request counts as signed by every key that its name has had. Counting only the keys that were listed when version 3 began is kinder to a name that once rotated, but pays the thief if the key was removed just before. A wrong hold can be undone, so the strict rule won.

## How much work

Holding goes through the whole backlog in one epoch. With 299,995 requests, the most that signers let in, that took 173 to 202 ms (`BenchmarkHoldingAFullBacklog`, three runs, state in memory, load average 65 on 32 cores). It happens only at an operators' change in a pause. Spreading it over epochs would need the plan to stand still meanwhile, and `resume` would show half a result.

Release can be set off by any deposit, so it has the plan's budget of 4,096 an epoch. It rotates the queue, since in a first-in, first-out line the thief's request, which never fits again, would block the honest ones behind it. The smallest amount that lacks room is kept, so no epoch looks at the queue until one request can leave it.

## When the funds are gone

A held request has given up its reserve, and the plan stops the program if admitted requests exceed the funds. So a request returns only through the checks of admission. Taking all of those, with the address lists and `max_amount`, gave operators a tool for free: list the key again with the thief's addresses denied, and only the honest requests return.

A large one can starve while new requests take each deposit. Keeping new ones out for its sake would let the thief's request close the treasury.

Released requests join the line for consolidations. The others must be in ascending order, for shared transactions. So released requests are paid one to a transaction.

## What else had counted on it

- Intake took `received` less `waiting` for the work in flight, so a large hold would have throttled a group for ever: in the test, 18 of 100 new requests got in within 150 ms, and now all do.
- A list of open requests starts at the oldest. One held for ever would make each list read all history since, so lists jump from the last held request.
- Consolidations that were planned go on, as any template does. Their fees are the theft's cost.

## Checks

The golden histories of version 2 hashed no store, and never changed a policy in a pause. New ones do both, with sums from `bf87e32`. Holding under version 2 makes them fail.

The first random test passed on most seeds and proved little: one large coin paid everything at once, so in some seeds nothing ever waited. It now fails if nothing was held, and has small coins and large requests. The simulation's operators follow the runbook in every seventh seed. The first 1,000 such seeds pass. In 142 a client read a balance with held requests, and in 25 one needed a deposit after its key's return.

## What a review found

- **A theft in mid-upgrade paid the thief.** Version 2 can hold nothing, and only a sentence in the runbook said so. With three signers upgraded, the vote to resume went through. Signers can't refuse it: any of 0.2.0 orders it, and a group that once rotated a key would stay paused for days. So the command refuses while requests wait, and `--pay-waiting` overrides it. Three operators with the new command are enough to keep five votes from gathering.
- **`resume` said "does not pay" of a request that the next deposit paid.** Its key was listed again, and it lacked only funds. Such requests are now named. That rests on one signer's reason, and no total bears it out.
- **A charter's key that version 1 had renamed** counted only for its new name, so removing it didn't hold what it had sent under the old one.

`TestRandomSuccessions` takes a group through all three versions, thefts, a close and a sweep, beside a twin that restarts and tries each epoch first. Its first 120 seeds found nothing.

## The runbook on a mixed group

The thief asked for all of `spendable`, and each operator followed the runbook with the program that its signer ran. One run each:

| operators upgraded | outcome |
|---|---|
| 0, 2 | Five of 0.2.0's `resume` gathered, and the thief was paid. The new command refused, even with no upgraded signer. |
| 3, 6 | It stayed paused, with four votes and with one. |

No code of ours runs at those five operators, and they are a quorum. Upgraded signers that withheld their votes or signatures would only be outvoted, or strand a committed template. So the upgrade now begins with handing out the command line, and the operator who removes the key is told to warn the others. Before, the first word of it came at the resume, when they might have voted already, and the runbook's step 2 said that the requests were held.

`rules approve` can also vote for a resume. It had the check, but its error named a flag that it lacks.

## The rules in plan 5

| it waits for | set aside for it |
|---|---|
| approvals or a delay (pending) | Nothing |
| its turn, coins in flight or a consolidation | Funds and volume |
| its key, or a policy that allows it (held) | Nothing |
| funds, a larger volume limit, or coins that keep its fees within bounds (held) | Nothing |
| the volume's window (held) | Fan-outs leave it its funds, and new requests are refused for volume. |

While payouts are paused, a waiting request is held if the policy lacks the key that signed it, whenever that was removed. Other keys of the same name are not affected. Templates that were planned before the pause go on.

| | rule |
|---|---|
| meanwhile | It stays `received`, after the resume too. The balance counts it in `held`, and not in `owed`. Sending it again changes nothing. |
| release | Its key must be listed. It is then released in the first epoch that would admit it as a new request, and paid alone, ahead of new ones. An idle group wakes for that. |
| consent | A change of policy states the number and the sum of the held and pending requests that it lets through. If there are more, it only voids the approvals so far. |
| cancel | It can still be released while the operators vote to [cancel](../docs/control.md#cancel) it. |
