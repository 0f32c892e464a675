# Following a change of members from outside

**The problem.** Clients, the gateway, the simulated ledger and a salvage all took their keys from the charter. Once a seat can change, each must find the new keys by itself, and must stop counting the old ones. The second half is the hard one. A leaver and two liars make three, and three signers are believed.

## What a client does with what it has already heard

A client is always in the middle of something: ballots with one or two votes, three streams with thousands of lines read ahead, receipts that are being checked.

| option | verdict |
|---|---|
| Swap the changed seat's key, and go on | No. Tallies go by seat, so the leaver's vote would stay in them under the newcomer's name. A liar who stays could also have a receipt with the leaver's signature in flight. |
| Remove only the leaver's words | No. There are eight kinds of tally, and it misses that receipt. |
| Every call belongs to the era in which it began, and is void once the client has moved on | Taken. It is one rule, and costs one resend of whatever was open. Ids make that safe. |

Checking an answer with the keys of its own call's era matters too. Otherwise an honest answer that was in flight fails under the new keys, and its signer is shunned for a minute.

## The roll call

The design asked for one at the start and after a minute's silence. **Silence is the wrong trigger.** Whoever can cut a client off from four honest signers leaves it talking to the other three, so it is never silent, and never learns. So five members must have answered within the last minute, always. Every ordinary answer counts, and a busy client asks nothing extra: in 100 s of one read a second, it made only the seven calls of its start.

| question | answer |
|---|---|
| Does a member count that names an earlier era than the client's? | Yes. All that matters is that it hasn't seen the client's era end. So those who stay need not be asked again after a change. |
| Does one that has endorsed the next era, but has no certificate? | No, and my first version counted it. The model does not: liars can keep the certificate to themselves, and two honest endorsers would then complete their five. Such a signer now sends `Quorate-Era-Ended`. |
| Does an error without the header? | No. It may come from a proxy, or from a process that has yet to open the group. The exception is `not_found` for `GET eras`, which is how release 0.6.0 answers. |
| Which clock? | Both. The monotonic one stands still in a suspended machine, which is just when a change is missed. |
| Must a call wait before it is sent? | No. A retired signer can do nothing with a batch but deliver it. So the roll goes out beside the first call, and only the belief waits. |

### What it costs a first call

These are virtual times in ms, for a new client of a stand-in group. A new connection costs three round trips, and the distances are those of the benchmark's four sites. Each is the mean over the seven signers that the client may try first. I assumed rounds of 50 ms.

| client in | first call | needs one answer | needs five |
|---|---|---|---|
| Virginia | a withdrawal's acknowledgement | 348 | 332 |
| Tokyo | the same | 621 | 620 |
| Virginia | its name, which takes no round | 223 | 230 |
| Tokyo | the same | 433 | 534 |

Only a first call that takes no round waits longer. Calling the roll before sending would have added three round trips to the fifth-nearest signer: 210 ms in Virginia, and 474 in Tokyo.

### Programs that reach fewer than five signers

They worked with release 0.6.0, and now time out until they opt out. I looked for a way to keep them working, and found none that is safe.

| option | why not |
|---|---|
| No roll call until the client has seen a change | Those who deceive it are exactly those who say that there has been none. |
| No roll call with signers of release 0.6.0 | A liar can answer like one. |
| Go on with three after a timeout | The attack is to cause that timeout. |
| One signer relays a nonce, and brings five signatures back | It is safe, and would serve a client that reaches one signer. It needs a new message between signers, which release 0.6.0 lacks, so it would not help during the upgrade. Not built. |
| Believe a receipt with five signatures at once | It is true, but only confirmations have five, and the client's own name takes three votes first. |

So the error names the members that are missing and the setting, and the setting is a count. A client that reaches four keeps the protection of four.

## Addresses

A newcomer's URL comes from the directory, which is read again at each change, then from its card, then from its predecessor. All three are harmless under TLS, since the server must show the identity. Plain http shows nothing, so a leaver at the old port would pass for its successor. Neither does an authority's certificate, which I missed at first. In both cases the address is never inherited, and a card's plain one is followed only in a seat that already had one.

## Kept receipts

A receipt of an earlier era is checked with that era's keys. If fewer than three of its signers still have seats, the check fails with its own error, though the receipt is probably true. Nothing dates a signature, so a receipt that retired keys forged yesterday looks the same.

A link of the chain, unlike a receipt, can't be asked for again. Signers checked its signatures with the cofactor, so one liar could have made a link that OpenSSL refuses, and locked every Python client out for good. Links are now checked by the rule that both have.

## The simulated ledger

It watched new addresses on the word of three wallet keys. Leavers keep those, and a newcomer may have none.

| option | verdict |
|---|---|
| Give the node the charter and the chain | It would have to parse strangers' charters, and still needs wallet keys to tell the true one from another on the same address. |
| An entry in the plan's list of ranges | It changes the plan, and the node would hear of a change only by way of that list. |
| Three of the present vouchers name the next ones, in a call of its own | Taken. Those who stay suffice, also for several changes at once. |

Three vouchers could already put a false coin in the feed, so they gain nothing new. A node that has missed five changes knows too few members. Five wallet keys may then name them, since those can spend anyway.

## Salvage

A check was signed with the wallet key, and counted for that key's seat. A leaver has the key, and an original folder that ends where it left. With two liars and two honest signers that lag, it would complete five checks that all lack a decision.

Binding the committee into the handover would not help, because those five would write the handover. Relying on the reader's own `charter.eras` fails if that is old. So each check carries its signer's chain, the reader takes the longest, and only that committee's members count. One honest, current check is enough to rule every leaver out.

## What the tests found

- aiohttp wraps any `OSError` from a connector in its own type. So the Python client never saw that a key was wrong, and one that knew none of the present keys never fetched the chain. With six of seven replaced it worked, since the header told it.
- In Go, a copied endpoint left its pinger on the transport that tests had replaced, and the first ping dialled for real.
- A leaver's `succession check` ended its signer, and then crashed for want of a seat.
- Of seven planted bugs in the Go client, the tests first missed one: believing an answer of an era that had ended. A forged receipt counts only once the client knows its own name, so the test has to pay once before the change.
- `charter reveal-key` asked for a founder's identity, so no newcomer could have recovered funds with another wallet.
