# Control over one payment

## The problem

A trial as an exchange's wallet team took 18 votes to hold one mistaken payment. To pay one large withdrawal it had to lift the limit for everyone, and another requester's unapproved 2 bitcoin went out meanwhile. A sweep to cold storage used up the customers' volume. An empty wallet burnt ids.

The alternatives below were weighed on paper, unless a figure is given.

## Cancels and approvals are items of a batch

| option | verdict |
|---|---|
| A change of the rules, like the operators' cancel | Each change raises the version and voids all other votes. Two reviews could never be open at once. Kept only for the operators' cancel. |
| A new signed message, with its own place in a block | It needs its own queue, fairness, size limits and rule for holding answers back. |
| An item of the existing batch | Chosen. It inherits all of those. The plan admits before it plans, so a cancel and a template can't both happen. Plans 1 to 4 see an unknown field, and ignore the item as they always did. |

The price is that every reader of a batch must know the new kinds. One didn't: a signer answers a batch of known requests without ordering it, and took an approval for a retry. The plan's own tests passed. The first run on real processes showed it, as a requester's approval of its own request that exited with 0. It paid nothing, but an approver that was also a requester with the same id would have lost its approval.

It also inherited too much fairness. A cancel queued in its requester's lane, which a full backlog closes. Seven real signers raced a cancel, an approval and a retry for each of 300 pending requests, at random moments within 300 ms. Only 44 cancels won. Batches that only cancel or approve now have a lane of their own, and 180 won (one run each). In both runs every cancel that succeeded ended `refused`, and every other `confirmed`.

## Taking a request from the middle of a line

The old cancel rewrote whole lines, which five votes can afford. A requester could have made every epoch do that for a million requests. Now the number stays in the queue, a page of one byte marks it, and it is dropped when it reaches the front. Marking the record would have been simpler, but the plan may not read an old, final record: it may have left the disk.

`BenchmarkCancel` gives 5.4 µs for an epoch with one cancel among 10,000 waiting requests, and 11.7 µs among a million, with the store in memory.

## Pending

The first guess was to give the status the next free number. Dozens of places compare statuses with `<`, and each would have taken `pending` for later than `confirmed`. So it took its true place, and the two stored forms (events, handovers) map to the old numbers. The golden histories did not change.

Its receipt nearly had the code "pending" in the refusal's place. A Byzantine signer could then have shown an older client a sound receipt for a *refusal*, and the back end would have refunded a request that is later paid. The leaf has a kind byte of its own instead.

A link of the chain holds only a request's first outcome. Later ones are proved on demand, as a cancel already was.

A pending request reserves nothing. Otherwise a stolen key could freeze the wallet with requests that nobody will approve. When it passes, it goes through the rule that releases held requests. So an approved request waits for a refill, and is never refused.

## Whose terms: those at arrival, or those in force?

With terms fixed at arrival, deadlines are out of order, and operators who find a theft can't replace a delay with approvals. With the policy in force, a line is in the order of its deadlines, and only the first needs watching. The danger is a policy that pays pending requests without saying so. The rule that a policy states what it releases covers that.

## The clock

The group's time stands still while it is idle, and two Byzantine signers can keep it there for the epoch that records a request. A wait that began then could be over at once. So it begins by the clocks of the votes on that epoch.

The timers of shared transactions were the obvious part to reuse. They end with three members, and a clock that is set back ends one. That is fine for a batching delay, and too weak for one that guards money. A review ends by the group's time, which takes five clocks. Each signer makes a block when its own clock reaches the first alarm, so there are no rounds in between. With only five signers up, one slow clock lengthens a wait by its error.

## Limits

A requester's volume reuses the window of the treasury's, with its clocks and its second look. It counts amounts at admission. Counting as the treasury's does would mean sharing out fan-outs' fees, and a reserve for each requester in every step of planning.

An exempt payment's fees still count. Otherwise a stolen key could burn the wallet in small payments to cold storage.

## Evidence

| check | result |
|---|---|
| The main job: `BenchmarkRequest`, CPU for a request, alternating runs | 9.3, 9.5 and 9.9 µs before; 9.5, 9.8 and 9.7 after |
| Seven signers on a busy machine, treasury 1, 10,000 pending, Go client, 100 calls each | p50 of 44 ms for a pending withdrawal, 43 to cancel, 38 to approve and 23 to estimate. The slowest took 224 ms. |
| Simulated seeds with reviews and cancels | 250: 130 plain, 40 with many treasuries, 60 with a close, 20 with backups |
| Four planted bugs (`cancel-after-template`, `review-*`) | Each was caught within 52 of those seeds. |

The seeds found no fault in the product. Nine failed for three faults of the simulation itself:

- It looked on the disks for an id in quotes. The operators' cancel has it in binary.
- It dated a request's bound on fees from its first status, and not from its admission.
- It previewed a change from outside the signer's process, and so tripped a crash that was meant for the signer.

`test/cli/review.txtar` stages the trial's cases on real processes.
