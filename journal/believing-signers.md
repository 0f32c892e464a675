# What a client believes

In 0.1.0 a yes was taken on one signer's word. With one liar among the two quickest signers, 4 of 10 withdrawals came back `confirmed` that the group had never heard of. Balances, lists and deposits were no better. In Python a liar could move a refusal onto a paid id, and a huge `retry_after_ms` raised out of `withdraw`.

All timings are from one shared 32-core machine at a load average of 15 to 40. They compare options.

## One rule

Every answer is one signer's *word*. A word with a sound receipt under the client's name decides at once. Any other is a vote. A false or missing receipt puts its signer last for a minute, but its word still counts as a vote, since three votes include an honest one whatever else is wrong.

The first plan was to throw such an answer away. Reading the signature rule changed that: signers verify with the cofactor and OpenSSL without, so a lying member can put a statement in an *honest* signer's receipt that Python rejects. If that discarded the answer, one liar would stall Python for good. As a vote it costs two more calls, and the receipt. This was reasoned, and no such signature was made.

Results are rebuilt from the believed word, so a field that nobody thought of can't pass through. Conflicts are worked out by the client, and refusals get the client's own text. Other text needs three signers, or is dropped. `retry` stays a hint: a liar can make it true by ordering the batch twice, and asking more signers makes it true too.

## What a receipt costs

`Send` to confirmed against `quorate dev`, one core, distinct addresses, 4 s a run. Each client ran against its own release's signers, alternately, three times. The figures are the whole process's CPU for each withdrawal, with a sender that wakes every millisecond.

| rate | 0.1.0 | with receipts |
|---|---|---|
| 2,000/s | 118, 120, 128 µs | 173, 168, 168 µs |
| 20,000/s | 13.7, 13.4, 13.7 µs | 17.8, 18.1, 18.9 µs |

At 2,000/s nearly all of the difference is signatures, which go by rounds and not by requests. At 20,000/s it is about a third each for signatures, addresses and the tree. The p50 wait rose by 1 to 4 ms. The p99 at 20,000/s was 58 to 80 ms before and 93 to 98 ms after, with the signers changed too. Giving the client four cores didn't lower it, in runs that a load average of 38 made useless otherwise. The cause is not known.

Asking three signers for everything was not built: it triples what the group orders.

Status reads ask for no receipts unless they are to be kept. Each of 1,000 ids may need its own, with five signatures, and three plain answers are cheaper.

## The client's name

A receipt names a requester, so a liar could show another's for the same id. The charter has names, but a key may have been renamed under 0.1.0. The rules have them, but take three rounds and can be large. `GET requester` takes no round, goes out beside the first batch, and is asked of three signers once.

## Figures that move

No two signers show the same balance under load. Taking the highest epoch of three lets a liar name one that never comes, and each such lie costs a timeout. The middle of five is bounded by honest signers on both sides, so there is nothing to time out. The same rule gives a status, and the position from which confirmations are followed. At 10,000/s `quorate balance` took 42 ms in all.

Whole pages of a list don't match under load either, and with a status filter they may cover different ranges. So pages are compared number by number.

## Events

Matching three streams by count needs to know how many events lie before a cursor, to start a replacement in step. Signers put their cursor lines in different places, so that takes a window of events already passed on. Numbering each event removes the problem: a stream starts exactly at the cursor, and nothing repeats. The numbers are opt-in, because 0.1.0 promised one field a line.

Five streams at all times would need no rule for when to add one, at five times the decoding. It is three, and one more whenever a stream's claim has waited 250 ms. The wait is measured from when the claim arrived. Measuring from the last progress would let a liar release one event every 200 ms. Reading 592,000 events took 3.4 s and 10 s of CPU.

The stream of confirmations has the same trap. A liar could report true positions and hold the payments back a little longer each time, which raises the wait that the client thinks usual. A receipt for a position already passed now ends the stream.

## Trying every lie

Both clients' tests record honest answers, and generate lies from them: 3,255 in Go, and about 2,750 in Python, each told by one signer and by two. The Go ones run on a simulated clock, so "no stall" is exact. All passed at the first run, which proved nothing, so errors were planted:

| | planted | caught at first | missed |
|---|---|---|---|
| Go | 18 | 16 | the two checks on positions in the stream of confirmations |
| Python | 9 | 6 | another requester's receipt; an old receipt in a status; the cap on `retry_after_ms` |

The generator changes one field at a time, so it can't tell a lie that is a whole, sound answer to another question. Directed tests now catch four of the five. The cap only rests the liar itself, and has none.

One fault was found by reading: a liar can add any number of links to a sound receipt, and keeping receipts copied them for each of 1,000 results. That is now bounded.

## What is final

A signed batch can be sent again by anyone who saw it. So `unknown_requester` was not the only false "final": a batch with a mistyped parameter, a wrong path, or the wrong key in its header is paid as soon as someone mends the call. These keep their code and HTTP status, with `final` false.

`invalid_approval` for an expired approval goes by one signer's clock, and stays final. It takes a wrong clock at an honest signer to undo it.
