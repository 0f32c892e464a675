# Books: fees, times and statements

A trial as an exchange's wallet team could not close a day. No result had a fee or a time. After 1,001 look-ups on the ledger its books were 16,916 satoshis out, from nine fan-outs that no call listed. Events lasted 35 minutes at 2,000 withdrawals a second.

## Which time

Signers must all give the same time, and two liars must not be able to set it.

| option | why not |
|---|---|
| The group's time in the epoch that records a request | After an idle spell that epoch may hold one fresh clock, so the time can be hours old. |
| The clock of the block that carries the request | One liar, or one wrong clock, sets it. |
| The ledger's time, for confirmations | Block times go back, and can precede the request. A period could not be called closed until the next entry. The ledger's protocol and files would change. |
| **The third-highest clock, never falling, read when the epoch is committed or the entry applied** | Chosen. Five votes, or three reports, have just brought fresh clocks. |

None of the others was built. The price is that the quickest answers, which rest on attestations, come before their time exists:

- Events wait until they are dated, since they must read the same everywhere. A `received` event now comes with the ordered votes, and not with the attestations.
- A call without receipts waits for an ordered read, for up to a second, if it would otherwise lack a figure. A first acknowledgement does not wait.
- A call with receipts never waits. That is the clients' main path, so it neither waits for the figures nor carries them.

Receipts don't cover the figures. The client drops them from a proved answer, and takes them only from three signers that agree. If three differ it asks up to five, or one liar could blank a fee. A first version of `quorate receipt` printed a saved result's fee after the word "Proved". A script test caught that.

If three clocks run ahead together, the books' time stays there until the real time passes it. Letting it fall would break the search by time, and reopen closed periods.

## What is stored

Records did not grow, and a confirmation still touches none.

- Times are runs of numbers, 1,024 numbers to a page. With whole seconds, a busy second is one run.
- When all 64 templates of a page are confirmed, one page keeps their kinds, fees, times and request numbers, as differences. A payment's txid and amount are in its record.
- A statement is read from the events. Each page of events has the opening balance of each treasury that moved in it, and each treasury lists those pages, at about a byte each. A log of rows for each treasury would have been simpler to read, but it could not leave the disk, and each checkpoint would write a page more for each treasury that it touched.
- The balance on the ledger is the totals plus what is in flight. So a converted or imported treasury opens right, though its earlier deposits are not listed. The test of conversions checks that at every cut of every golden history.

| bytes for each request | records | events | fees and times |
|---|---|---|---|
| One treasury, 10 million requests | 77.4 | 1.1 | 5.3 |
| 10,000 treasuries, 1 million requests | 79.1 | 9.7 | 5.7 |

## Cost to the plan

Three alternating runs on one core, with the rest of the machine busy. The runs vary too much to settle the time. In profiles, the books' own functions take 1.1% of the first benchmark and 1.8% of the second. The whole signer's rate was not compared.

| | before | after |
|---|---|---|
| `BenchmarkRequest`, µs of CPU | 7.5, 9.6, 8.8 | 11.0, 8.8, 10.9 |
| bytes written for each | 461 | 469 |
| `BenchmarkTreasuries`, µs | 57.9, 72.9, 76.0 | 71.6, 65.6, 60.3 |
| bytes written for each | 2,038, 2,096, 2,157 | 2,080, 2,084, 2,121 |

## Reading

`BenchmarkBooks`, in single runs on cores that were shared several times over. Pages have 100 rows, from random times.

| ms | 10,000 requests | 10 million | 1 million in 10,000 treasuries |
|---|---|---|---|
| A page of a statement | 0.53 | 0.97 | 9.5 |
| A list from a time | 0.11 | 0.62 | 4.2 |
| A list from the newest | 0.15 | 0.06 | 0.38 |

The short history is all in memory. A start at a time is a binary search, so it grows with the logarithm.

Through the command line, against `quorate dev` on four shared cores, three runs each. Both whole statements had the audit's fees and the ledger's unspent sum, to the satoshi.

| ms | 10,000 requests | 310,000 |
|---|---|---|
| `list --newest` | 76 to 86 | 66 to 89 |
| `list --since` | 74 to 84 | 53 to 65 |
| `rules history`, with no change | 42 to 101 | 69 to 81 |
| `statement`, of an empty period | 66 to 88 | 66 to 106 |
| `statement`, of everything, once | 2,245 for 52,507 rows | 51,425 for 1,219,766 rows |

Keeping events for ever was not enough for a quiet treasury: its stream read every record of the group. Over a million requests that took 20.8 s. Testing numbers against the treasury's own list took 3.8 s. What is left is reading the group's pages of events and deposits. A stream does that only while it is far behind, since streams that keep up share their pages.

## A fault that came to light

With the larger state, `TestFiveConnectedSignersResumeHoweverFarBehind` failed on 2 of 8 seeds, against none before. The first guess was a divergence. In fact both holders had lost unsynced history in the power loss, while their later checkpoint had reached the disk. A restart never fills such a gap, so the lagging signer copied the state. Which writes survive is random, and the books had only changed the draws. A checkpoint now waits for a sync of the history while a member lags. No payment waits for it.

A second reading found two holes in that. A checkpoint that is finished in place, at a start or a stop, skipped the sync, and now waits too. And a member counts as lagging only once it is behind the stored checkpoint, so the first checkpoint after it falls silent doesn't wait. That one stays: it costs that member a copy of the state, and never an answer.

## What a second trial found

Four treasuries were sent 3,600 requests, to each other and to outsiders, with shared transactions, merges, a retirement and two signers killed. Their statements matched the audit to the satoshi, whole and in periods of two seconds. So did one across an upgrade from 0.4.0 with 2,000 payments in flight. These were wrong:

- After an upgrade, `GET statement` for a day in 2020 gave the balance at the upgrade, and called it final. Only the command refused such a period. Now the plan does, for every caller.
- `status --requester NAME --receipt` never gave a receipt, and said to try again. The client took receipts only under its own name, and a reader has none.
- A deposit's line of text gained a comma right after `TXID:INDEX`. A script that splits at spaces would have taken a replayed coin for a new one. The time is now in brackets.
- The log line for a change of rules had the key `treasury` twice. The second is now `number`.
