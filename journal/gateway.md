# A gateway for any language

## The problem

In a trial as an exchange's wallet, Node and Java could sign and pay with no library. But receipts, pinned TLS, failover and the merging of three event streams were left to the shop, and those take about 3,200 lines in the Python client. A shop that skips them credits deposits on one signer's word.

`quorate gateway` is the Go client behind loopback HTTP. It reads batches with the signers' parser, and its OpenAPI file takes their schemas, so the two can't drift apart.

## What makes a deposit checked

| option | verdict |
|---|---|
| Pass on one signer's stream | No. One liar mints customers' balances. |
| Three signers give the same event under the same sequence | Chosen. One of the three is honest. The cursor also moves only over numbers that three say are empty, so nothing can be hidden. |
| A receipt for each deposit | Not built. It needs a third attested chain, and proves nothing about what was left out. |
| Also derive the deposit's address in the gateway | No gain. Three liars would name a true address and a false coin. |
| Also ask a Bitcoin node | It would guard against three liars, at the cost of a node for each back end. `quorate audit` does that afterwards. |

Addresses are derived from the charter. The gateway still reads the rules first, because an address that the group doesn't watch, or a closed treasury's, would take a customer's money without a credit. So it hands out none while the group is down.

## Webhooks

The signature is Standard Webhooks 1.0, with HMAC-SHA256. It is tested against that standard's vector, and the `standardwebhooks` package from PyPI accepted a running gateway's posts.

**One event in each post is the default.** The first design always sent batches. But the standard tells receivers to discard repeats by `webhook-id`, and a batch's bounds differ after a crash and between gateways. A receiver that followed that advice would credit twice. An event's id is made of the charter's fingerprint and the sequence, so it is the same everywhere. Batches are a flag: in two runs, 2,300 and 3,200 events a second singly, and 44,000 and 79,000 in batches of 1,000.

**The cursor is stored once a second,** and at a stop. A sync for each event would not remove repeats, since a crash can come between the answer and the sync. The file names its group and treasury, and its folder is locked.

**Nothing is skipped.** A first start begins at event 0, a failed post is tried for ever, and no redirect is followed: a login page's 200 would count as delivery. A cursor that the group doesn't have ends the program. The price is that one event that the back end always rejects holds back all treasuries' events. Health shows that.

A gateway for one treasury refuses to pay from another, because no webhook would follow.

## A treasury that drops the key

"Nothing is skipped" was false for a gateway of all treasuries. Three deposits went to treasury 1, whose policy lacked the key during the second. A gateway of that treasury posted all three. One of all treasuries posted two, and stayed healthy. Signers filter that stream by the present policies, and its one cursor moved on. Changing keys before the last policy is voted does the same.

| option | verdict |
|---|---|
| Show a key every treasury that ever listed it | No. A stolen key would read on. |
| Stop all webhooks until the key is back | No. One treasury's vote would stop the others. |
| Poll the list of treasuries | It misses a change between two polls, and an idle gateway would read every treasury for ever. |
| The stream names a checksum of the treasuries that it expects | Chosen. A signer checks it before each cursor, with one look-up. On a mismatch the gateway lists them again, and one that left keeps its own cursor. |

When that treasury returns, the stream goes back to its cursor, and the others wait while it catches up. Each treasury's events stay in order.

## Timings

Seven signers, the ledger, the gateway and the callers shared 12 cores of an AMD EPYC virtual machine whose disk was busy. Signers used TLS, and the ledger had no delay. Unless it says otherwise, a row is one run of 100 calls in turn: `go test ./test/backend -run '^$' -bench . -benchtime 1x -history N`. The million were paid through the gateway at 31,000 a second, in calls of 1,000. Ten million were not tried.

| call: p50 / p99 in ms | 10,000 requests | a million |
|---|---|---|
| `status?id=7` | 1 / 4 | 2 / 5 |
| `balance` | 14 / 32 | 18 / 44 |
| `rules` | 15 / 45 | 19 / 30 |
| `rules/history` | 14 / 29 | 23 / 37 |
| `health` | 16 / 45 | 19 / 25 |
| `addresses?index=1` | 16 / 27 | 22 / 29 |
| `addresses?index=1&count=1000` | 60 / 84 | 61 / 87 |
| `deposits?limit=1000` | 36 / 89 | 44 / 64 |
| `withdrawals?limit=1000` | 28 / 42 | 27 / 39 |
| `withdrawals?order=newest` | 15 / 23 | 18 / 31 |
| `withdrawals?since=2020-01-01` | 19 / 53 | 17 / 49 |
| `statement` | 40 / 96 | 42 / 53 |
| `estimate` | 15 / 33 | 16 / 34 |
| `cancel` | 37 / 86 | 41 / 138 |
| Withdraw alone | 25 / 89 | 22 / 36 |
| 2,000 withdrawals a second, three runs of 3 s, with no gateway | 30 / 100, 31 / 64, 28 / 48 | 34 / 53, 34 / 48, 36 / 50 |
| 2,000 withdrawals a second, three runs of 3 s | 32 / 55, 30 / 48, 30 / 51 | 32 / 47, 40 / 58, 39 / 53 |
| 2,000 withdrawals a second, three runs of 3 s, itemized | 89 / 167, 74 / 158, 73 / 101 | 98 / 144, 96 / 186, 93 / 156 |

The gateway adds at most 6 ms to a withdrawal's median. Fees and times add about 55 more, since no receipt covers them and three signers must be asked. So they take `itemize=true`. With a look-up for each call, as in the first column, four busy cores gave medians of 570 to 3,100 ms at this rate. Calls now share four look-ups, which gave 340 to 460 ms there. With cores to spare, as in the second column, sharing showed no gain.

## Wrong guesses

- A test took batches of 8 to be full. They end wherever the signers' streams pause, which is the reason given above against deduplicating by batch.
- The batch's parser gained cancels and approvals while the gateway was written. An approval has an id, an address and an amount, so for a few commits the gateway would have sent one on as a withdrawal. A test now sends one.
- The example's guide said that a cancel refunds a stuck withdrawal. Following the guide by hand showed that it didn't, and that reconciling failed on an id with no amount. Its test now does both.

## The Go client without cgo

Only five functions of `base/bitcoin` and one constant point needed libsecp256k1. Without cgo, four use btcec, and signing panics: btcec doesn't sign in constant time, and the signer's program doesn't compile without cgo anyway. Splitting the package would have been cleaner, but its key types are in every charter.
