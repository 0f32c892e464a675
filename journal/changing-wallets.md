# Changing wallets

## The problem

[Changing a seat](changing-a-seat.md) retired an identity, but every address kept the founders' wallet keys. A stolen key stayed useful, a lost one left the group
at 5-of-6 for good, and the only way out was a succession. The protocol page has [the result](../docs/protocol.md#a-new-wallet).

## What a vote carries

| option | verdict |
|---|---|
| A second kind of card for wallet keys, and a list of each new wallet's keys | It needs its own rules for who has which old key, and for a newcomer that brings both. |
| **One kind of card. The next wallet is the keys on all cards.** | Chosen. A card is also signed by each old key that its member has, so nobody holds a wallet by its word alone. A newcomer without the leaver's key enters the next wallet with no further card. |

A member counts as a holder only from the oldest wallet after which it has every key. With free sets of keys, two wallets could each have five holders and share only three, and a
transaction that mixed them would need different signers for different inputs. Nested sets make the signers of a template those of its oldest input.

## When the ledger learns of a wallet

| option | verdict |
|---|---|
| At the vote, with *ready* once it watches | A repeal would leave a wallet in the feed that never begins, with deposits that nobody can credit. The next vote would reuse its number. |
| In two steps while closing: a first *ready* makes the wallet final, and a second says that it is watched | Sound, but coins could then arrive in a wallet for which the era has no signers. |
| **In the era's last epoch. The ledger only prepares while closing.** | Chosen. A wallet is in the feed exactly if it has begun. |

That left a gap on the simulated ledger. Five signers could sign change to the new home before the node watched it, and a liar could submit that at once. The output would later
have come back as a deposit, and been credited twice. So the node serves a signer of the new era no feed until it watches the wallet, and a signer without a feed signs nothing.

One range stands for the whole wallet. A range for each treasury would have had one epoch visit them all.

## Templates in flight

A stored template leaves its change's script out, so reading it under a new wallet would change its txid. The design had each template store its wallet. The group stores the first
template of each wallet instead. That changes no format, and also tells a statement which wallet was the latest when a long confirmed request was planned.

## What is left in each wallet

No page had the number of a group's coins, and no epoch may visit every treasury. A count in each treasury would have cost every group a few bytes in its hottest pages. So the group
counts only from its second wallet on. A treasury adds its coins when it is first woken after that, which its stored epoch of waking already shows, and 256 are woken in each epoch.

## Picking coins while an old wallet lacks signers

With a lost key, two more absences leave five holders of the new wallet and four of the old. A template is for ever, so one old input would hold up its request and its other coins.

| option | verdict |
|---|---|
| Shelves for each wallet | Every count on the hot path would gain a dimension, for a state that needs a lost key and an outage. |
| Sort all coins when the outage begins | Three million coins take over 700 epochs, in which nothing is paid. |
| Pick only confirmed coins meanwhile, and put old ones back | On Bitcoin each coin would then make one payment an hour, even in a treasury that has no old coin. |
| **Vet each pick, undo it if it met an old coin, and set that aside** | Chosen. It costs a healthy group one branch. |

A coin that is set aside counts as *planned*, like change that is on its way. So the pool's worth, the bounds on fees and the proof that an admitted request is paid all stand as they were.

The plan learns of an outage only from epochs. It waits eight, and not the 64 after which it ignores a member's fee advice, because a wrong guess only moves some coins. An idle group makes
no epochs, so its first payments of an outage can still take old coins, and then wait. Clocks don't help: the group's time is itself stale in the first epoch after a rest.
I expected that a holder which returns to an idle group would go unnoticed too, so it asks for rounds whenever a wallet is stalled for want of it. With that taken out, stalls still ended
after long, short and one-way cuts, and with slow links. It stays, since nothing else promises those rounds.

## What it costs

`BenchmarkTreasuries` with 10,000 treasuries, 300,000 coins and 150 requests an epoch, on two quiet cores. The three ran in turn, three times.

| | µs of the plan for a request | bytes written |
|---|---|---|
| Before | 15.4, 16.8, 17.1 | 828, 916, 836 |
| With one wallet | 14.9, 16.9, 15.6 | 836, 905, 836 |
| After a change of wallet (`-rekeyed`) | 19.0, 18.1, 18.7 | 1007, 934, 935 |

A group that never changes pays nothing. After a change, a coin at a home takes eight more bytes, since the wallet's number lies in the top bits of a varint. A fifth of the further time in a profile went
to comparing payees with the earlier homes. Scripts of another length now skip that, which these figures don't include. A format with the number in low bits would save the bytes, but needs every stored coin converted.

## Bugs on the way

| found by | bug |
|---|---|
| The ninth seed | A signer that had yet to load a key sent an empty share, which its peers refuse as malformed. |
| Reading | After a change of wallet keys alone, the history named every earlier voter by the latest committee. |
| Reading | Cards are larger now, and an envelope could have 257 ids, the last out of order. Release 0.6.0 refuses that block, and this one accepted it, so a liar could have split a half upgraded group. |
| Reading | The era waited for a payment without change only if its *last* output paid the next wallet's home. In a shared payment any output can, and the ledger would have taken that for change. And once such a payment had confirmed, an idle group made no epoch that could end the era. |

About 2,400 runs of new seeds followed that first bug, across the ranges, and all passed. The last row's mend came after them.

Ten bugs are planted as `experiments/planted/wallet-*`. The first check of `ready-unprepared` missed it, since it asked only that some ledger was ready.
