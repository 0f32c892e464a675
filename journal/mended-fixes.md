# What the fixes of the salvage, cancels and payout files left open

Each doubt came from reading a fix, and was staged on real processes before and after its mending.

## `resume` still let an id be paid twice

The [second reading](salvage-second-reading.md) made `resume` look for the old group's last tagged payment. With the old group running on after its salvage, and no check, both groups still paid one id in four ways.

| the late payment | now |
|---|---|
| was unconfirmed | The mempool counts even when no id is unpaid. |
| was on a node that the successor's directory lacked | An empty history is refused whenever a request was inherited. |
| came from 0.3.0, with no tag | If no payment has a tag, the last untagged one stands in. |
| was hidden by closing the successor and resuming a third group | `succession close` makes the same check. |

An untagged payment can't be told from a theft with a final sequence. We thought of counting only those with change, but a payment needn't have any. So such a theft now costs the operators `--unpaid-is-final`, after a check that they must run anyway.

A fifth way was to salvage the successor before it had resumed. Refusing that salvage could stop a recovery, since the funds can't move until there is a handover. So it reads the first group's history too, and hands on any tagged payment that it lacks as unassigned.

## A paid id was called unpaid, or refused

`--foreign` still hid an untagged payment that fitted an id of the records. Such a payment now stays in doubt.

Old copies that were wrongly called moved can cancel a request while the ledger is down. If it had shared a transaction with an equal one, no tag proved its payment. The successor answered `refused`, and `assign` refused the true books.

| option | outcome |
|---|---|
| Let the plan doubt an inherited refusal | On paper. It is exact, but a recorded refusal would then change, and totals and events rest on it. |
| **Hand it over without its refusal, if a payment with no id may be its own** | Chosen. It is `ambiguous`. If the payment proves to be another's, it is `received` and never paid, where it was `refused`. |

That cost is kept rare. A lone payment under another id's tag raises no doubt. And a cancelled request no longer competes with its own resending for a share of a transaction, which had kept both from being proved.

## Two clerks at once

Two requesters that started one file together both paid it, in 10 tries of 10. A run now locks `NAME.results.lock` from before it reads the records until it has listed its rows; then it was 0 of 10.

Writing first and looking again needs no lock, but both runs can back off. A lock on the payout file is lost when an editor replaces it, and one on its folder holds up other files. The lock ends with its process. Network file systems were not tried.

## Cancels

A deposit paid the held requests between the last operator's preview and its vote, and `cancel --held` said "In force". It now asks what became of the requests that it listed.

The benchmark's watch took `received` and then `refused` for a contradiction. It now allows that for a cancel alone. This one was shown only in a unit test.
