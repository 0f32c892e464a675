# Succession with many treasuries

A group of several treasuries couldn't replace an operator and keep its ids: the commands [refused it](salvage-deposit-addresses.md). It now hands over in the same three votes as a group of one: close, sweep and resume. The last section has the first design of its salvage, which was [built later](salvage-of-many-treasuries.md).

## The unit is the group

| option | verdict |
|---|---|
| A handover for each treasury | It would let a fleet move one treasury. But replacing an operator would take 10,000 votes, and a running group would have to import ids through its order. |
| **One handover, with every treasury under its old number** | Chosen. Requests are numbered by the group, so the file stays one stream, and founding stays offline. |

Format 3 has a *bequest* for each treasury: its requesters and keys, policy, own pause, retirement, and the funds to expect. The requests follow, each under its requester's qualified name. The charter holds the file's digest and the count of treasuries, and `charter create` prints what that digest approves. A group of one keeps formats 1 and 2, and its votes stay on treasury 0.

## One vote, and no epoch that touches every treasury

| option | verdict |
|---|---|
| Enact the vote in every treasury at once | A group may have a million. |
| One flag that every rule consults, as first designed | Each use of "closed" would need a second case, and the sweep must visit every treasury anyway. |
| **A treasury follows the vote when it is next woken, and each epoch wakes 256 more** | Chosen. Nothing happens to a treasury before it is woken, so the close holds at once. From then on it runs the code of a retired one. |

Rules stay open to votes after the close, since the last requests may need a resume or a higher fee. So a treasury writes its bequest as it follows the close. `export` and `sweep` name those whose rules have changed since. Otherwise a key that was removed after the close would come back unnoticed.

The group's close doesn't raise each treasury's version, so an `assign` that was due could have changed a final handover. The plan objects to it.

## What the first design had, and why it went

| designed | built |
|---|---|
| A count of unsettled requests in the group | `export` reads every bequest anyway, and each says whether its treasury is settled. |
| Each new treasury paused until its funds come, and a resume for a range of them | The successor begins under the group's pause, which one vote ends. Until a treasury's deposits reach what its bequest expects, a lack of funds is `short_of_funds`, and uses up no id. So an early resume does no harm. |
| The old fingerprint in the charter | Nothing needed it: both ledgers know a predecessor's coins by its keys. |
| Whether the predecessor was salvaged | Only a close makes format 3. A salvage of several must add this, since `resume` skips its proof from the ledger for that format. |

The expected funds are 99% of what the treasury could spend at the close. If fees rise and less arrives, it answers `short_of_funds` until later deposits make that up.

The design missed paused treasuries. A pause stops a sweep, so each would have needed a vote. The group's sweep now ends a pause that the successor has inherited, if the treasury owes nothing and has had no vote since. A later pause stays, and so does that of a retired treasury, whose address may be the reason for it.

## Measured

One run on real processes: two 3-of-4 groups and a ledger on four shared cores of a busy machine. There were 10,000 funded treasuries and 19,999 requests, and the file had 2.6 MB.

| step | seconds |
|---|---|
| close, all approvals | 0.6 |
| export | 2.2 |
| keys, charter, four foundings and the start | 8.2 |
| sweep, all approvals | 6.6 |
| until the funds were at their own numbers | 4.0 |

One id was then sent again to each treasury, and got its old txid and number. Both audits passed, and the successor's showed no payment.

The first test on real processes spent 35 of its 47 s in its last part, the audits. An audit read the rules of each closed treasury in turn, to learn where its funds went. The list of treasuries now says that.

The tests are `ending_test.go` and `ending_random_test.go` in `core/treasury`, `test/cli/succession-of-many.txtar`, and one on Bitcoin nodes. The simulation closes four treasuries in a storm in the seeds from 1,100,000,000,000. The first 150 pass. Three of its checks had assumed one treasury, and no fault of the product showed.

## Limits

- To redirect the sweep, as after a theft from the successor, takes a vote for each treasury. One pause stops it for all.
- Addresses in policies and retirements are copied as they are. If one is a sibling's old address, payments to it still pass through the old group.
- Volume windows, events, statements and the list of deposits start afresh. Only the old group's list says whose a late deposit was.

## A salvage, as first designed

Today's proofs would run once for each treasury, over the transactions that spend its coins. A payment in doubt then blocks only its own treasury. Bequests gain unassigned payments, and the requesters' records a column `treasury`.

A folder may be older than a creation. The count is then the highest that any folder, record or the ledger shows. A treasury that no folder knows is handed over with no policy, and with all its unproven payments unassigned. It admits nothing until five operators give it a policy.

One that has had no coin leaves no trace on Bitcoin, though it may have refused an id. Today's salvage [asks the operators for the count](operators-mistakes.md). A proof would be to demand enough checked folders: each `check` signs that its signer has ended and that the digest covers its folder, and the successor refuses a resume without those. That also [enforces](ending-a-salvaged-group.md) what is now a step of the runbook.

Passing a file round for each 10,000 coins would take 3,000 rounds for 30 million. Instead each operator derives the same transactions from one position of the ledger, and writes its signatures to a file of its own, about 2 GB. Anyone can merge five of those. The ledgers then need a streamed list of coins with their places.
