# A Python client for a web back end

The client of 0.2.0 opened a connection, made a TLS context and started a timer thread for every HTTP call, and each withdrawal took at least two. Nothing was shared between callers. It tried signers one after another, so a frozen one cost its whole 2 s. With the ledger down it cut off its own last call at the deadline, and reported that as "Remote end closed connection".

[The figures](figures-at-0.7.0.md#the-clients) say which machine each is from. Those here that say *busy* are from 32 shared cores at a load average of 30 to 50.

## The HTTP library

`experiments/python-http/compare.py`: CPU for one POST of 1 KB, eight at a time, without TLS. Three runs in turn, busy.

| | µs |
|---|---|
| **aiohttp** | 198, 284, 128 |
| aiohttp on uvloop | 149, 222, 108 |
| `http.client`, a new connection each, as in 0.2.0 | 1,204, 807, 658 |
| urllib3, threads | 1,387, 1,074, 968 |
| httpx, asyncio | 2,122, 2,077, 1,456 |
| httpx, threads | 2,299, 2,675, 1,886 |

httpx was the first guess, since it has both forms. At 140 batches a second it would take a quarter of the core. uvloop would gain under 1% of it, and its epoll is shared with a forked child.

The identity key is checked inside the handshake, by an `SSLObject` of the client's own. aiohttp's `Fingerprint` pins a certificate and not a key, and an override of it would fail open if the library stopped calling it.

## One logic for both forms

All of it runs on one asyncio loop in a daemon thread. `Client` waits for a future, and `AsyncClient` awaits the same one. The others were ruled out by reasoning:

| option | why not |
|---|---|
| A state machine without I/O, and two drivers | Hedges, timers and the stream's watch are most of the client, and each driver would have its own. |
| Generating the blocking form from the other | Batching across threads still needs a thread of its own. |
| `AsyncClient` on its caller's loop | It would save the hand-over. But the client would be tied to that loop and have to be closed, and a handler that blocks would make every signer look frozen. |

A hidden thread has its price, and each of these has a test or a comment:

- **A forked child** shares the parent's sockets, and would share its epoll. One finalizer there could send TLS's goodbye on the parent's connection. So the loop uses `poll`, the child closes its copies at once, and a fork waits until the loop is idle.
- **Name look-ups** go through a pool that takes no work once the main thread has ended, which would have broken a program whose other threads pay on. They have threads of their own.
- **An interrupt** can come between any two lines of the caller's thread, so that thread only appends to a queue. The flag that saves waking the loop is the loop's.

## Where it differs from the Go client

- **A call is the unit**, since `withdraw` takes a list whose order matters. A call that could spoil a batch, such as an amount of `nan`, which is not JSON, goes alone. So the client needs no copy of the signers' checks.
- **The stream starts with no position.** Go first asks five signers for one. Here a batch counts as covered only if it was signed after the stream's first line, and a liar's false start costs what withholding does: a look-up when the request is overdue.
- **No call is held at a signer.** `committed` and `submitted` are polled, because a held call can't be told from a frozen one.
- **A deadline is checked as the body is written.** A handshake with a frozen signer can end long after the batch was made.
- **The reason for a stall** is a cause that three signers give in `health`, in the client's own words. `waiting` can't serve, since it is free text, and only a look-up has it.

## The cost, and the tail

At 2,000 single calls a second the process uses about 0.8 of a core, so any pause takes several times its length to work off. Quiet, three runs each. The rows are from two sittings, and signers changed between them.

| | p99, ms | CPU each, µs | Go's p99 |
|---|---|---|---|
| First version: batches 5 ms apart, a timer and a callback for each call | 107, 78, 109 | 493, 419, 469 | 32, 28, 29 |
| 7 ms apart, deadlines in shared ticks, no callback | 58, 66, 125 | 393, 412, 432 | 32, 37, 41 |
| The same, with `gc.set_threshold(50_000)` | 46, 46, 42 | 379, 395, 363 | the same |

The second row's three changes were not measured apart. The quiet figures for calls of 500 and for freezes are from the first version, and were not taken again. One busy run of the final one, at a load average of 60, confirmed 9,353 of 10,000 a second at 101 µs each.

The wrong guess was that receipts would be the tail. Signatures were a tenth of the CPU (busy). The collector was about as much, but in lumps: a full pass over 2,000 calls in flight took 110 to 135 ms there, and all its passes together freed 114 objects. A third of a call's objects are gone, and about half of the rest are the standard `Future`'s. The threshold belongs to the program, so the library leaves it alone, and with the default the aim of 1.5 times Go's p99 was missed [at first](#fewer-objects-did-close-it).

`AsyncClient` first used `asyncio.wrap_future`, which wakes the caller's loop once for each future. With the raised threshold, its p99 was 138, 115 and 94 ms, at 478 to 488 µs. Now all the calls that one receipt settles share a wake-up. That has only one busy run, of 77 ms at 516 µs, so its gain is not shown.

| other changes | before | after |
|---|---|---|
| Decoding an address with a table and one big integer, in place of the `bech32m` library, which the tests now compare it with (busy) | 30 µs | 4.9 µs |
| libsodium for Ed25519: not taken, since 45 µs a signature doesn't pay for a second library of cryptography (busy) | 112 µs | 68 µs |

Splitting a receipt now encodes its statements once, and not once for each result. That was not measured by itself.

## The tests

The generated lies now also go into the stream, and into a first acknowledgement. The old test meant to cover that, but had compared salted bodies since the salt came in, and so saw only settled answers. Six errors were planted, and each was caught: another requester's receipt, a streamed conflict, an old acknowledgement, a body sent late, no pin, and a stall on two signers' word.

## A second look

No lie gave a false answer, another caller's answer or a status that went back. What lies and interrupts could take was time. Each of these has a test that failed.

| fault | mended by |
|---|---|
| A liar withheld each confirmation, and named the id once a look-up had found it. That cleared the suspicion unchecked, so it kept the stream, and every payment took 2 s. | Only a timely receipt clears it. |
| Receipts made on demand were exempt from the check for lateness. A liar could delay with them, and so raise the usual wait that decides what is overdue. | They count as late, as in Go. Honest streams have none. |
| A call that timed out before it was overdue never showed the liar up. That took a timeout under 2 s, or a usual wait that a stall had made long. | Overdue comes after 5 s at most, or half of the call's remaining time. |
| Good withdrawals in a call with an ill-typed one waited for a stream that doesn't serve such calls. | They are polled. |
| An interrupt inside `Condition.__enter__` leaves a future's lock held. The shared thread then waited for it, and every client hung. Found by raising at each point where a signal can be handled. | A blocking caller touches no future. A program that uses `submit`'s futures on its main thread still has that risk, as with any standard future. |
| A call interrupted as it was handed over was sent with the next. A callback's `KeyboardInterrupt` ended the thread. A timeout of `-inf` lost the call. A liar's word on an address that is not text raised. | Each directly. |

The address decoder stays. It agrees with the library on 100,000 generated and damaged addresses of three networks, 36,867 of them valid, and with Bitcoin Core's 140 vectors. It took 5 to 9 µs against 61 (busy), of about 90 for a withdrawal in a large call.

Seven more errors were planted under `test_withdraw` alone, and it caught six. The seventh took out the check that an unrecorded result fits its withdrawal, where three signers must agree anyway.

### Dropping the future alone didn't close the tail

Three runs in turn of 8 s at 2,000 a second, busy, with the default collector. Its times are the thread's CPU, from `gc.callbacks`.

| | collector in all, ms | its longest pass, ms | p99, ms |
|---|---|---|---|
| `submit` | 648, 594, 414 | 96, 74, 57 | 214, 144, 136 |
| The same with one object in place of the future, as a bound | 339, 269, 293 | 54, 52, 41 | 326, 73, 87 |
| `AsyncClient` on a future | 839, 699, 773 | 109, 110, 84 | 197, 198, 171 |
| **`AsyncClient` without one** | 459, 449, 544 | 41, 54, 85 | 86, 87, 158 |

The future is about half of the collector's work, so `withdraw` now has none in either form. `submit` keeps it: `concurrent.futures.wait` needs the real thing, and a lighter subclass would depend on private fields. Even without it a full pass comes in every run, and is about as long as the whole p99 that is aimed for. None of this was run on the quiet machine.

## Fewer objects did close it

The bound above took out only the future, and its runs were of 8 s. But the gain is more than in proportion. A pass starts when 700 more objects have been made than freed, so in a steady flow only its unevenness starts one. With half the objects, a burst must be twice as large. Passes are then rarer as well as shorter, and the full ones, which come after so many others, all but stop.

| object | what became of it |
|---|---|
| The future's `Condition`: eight | One lock, which makes a real `Condition` only for a thread that waits. It does set a future's private fields. A test compares them with the standard one's, and passes on 3.11 and 3.14. |
| A ballot for each item | The batch has them, for answers without a receipt. |
| A list for each id | Only for a repeated one. |
| A key for each remembered address | A plain dictionary of strings, which the collector doesn't track. |

Separate machines, 15 s at 2,000 a second, in turn, with the default collector. Go's p99 was 75 to 102 ms.

| | passes | full ones after the first second | in all, ms | p99, ms | CPU each, µs |
|---|---|---|---|---|---|
| Before | about 380 | 2 in both traces | 1,326, 1,135, 1,011 | 190, 176, 141 | 469, 447, 392 | |
| Half the objects, and quicker checks | about 160 | 0 | 656 | 112, 110 | 447, 446 |
| **and batches 11 ms apart, not 7** | about 150 | 0 in four traces | 611, 573, 623, 582 | 109, 91, 102, 106, 102 | 375, 361, 394, 392, 379 | |

An earlier pair of the first two rows, when Go had 97, gave 186 and 162. I have no trace of that run.

The quicker checks are tables for an address's checksum, and fewer steps for a leaf and a receipt. In calls of 500 they showed no gain: 108 and 119 µs, against 112 and 117. For single calls they are lost in the cost of a batch and of a line of the stream, with 660 to 830 signatures a second to verify. So fewer batches were the only cut in CPU that showed, and the wait did not grow for them.

`asyncio` still misses. Its one run had a p99 of 179 ms, with 1,052 ms in the collector. It never had the future, and each call has a task and its coroutines.

A full pass still comes about every 20 s by my count, and takes 50 to 100 ms. That is under 1% of the time, so it sets the p99.9. No run was long enough to show it.

These were the figures of the quiet machine before all this:

| client | form and flags | a second | p99, ms | CPU each, µs |
|---|---|---|---|---|
| Go | `go` | 1,995, 1,995, 1,995 | 32, 37, 41 | 194, 201, 213 |
| Python | `futures` | 1,989, 1,989, 1,986 | 58, 66, 125 | 393, 412, 432 |
| Python | `-gc 50000 futures` | 1,988, 1,986, 1,990 | 46, 46, 42 | 379, 395, 363 |
| Python, in calls of 500 | `-size 500 -rate 10000 futures` | 9,825, 9,936, 9,876 | 250, 243, 272 | 87, 92, 88 |

Python's tail is its garbage collector, which walks the calls in flight. It is within 1.5 times Go's only if the program calls `gc.set_threshold(50_000)`, as `-gc` does. Both rates take most of a core, so a slower one falls behind. On the busy machine, with the default collector, `asyncio` held 1,990 a second with a p99 of 86, 87 and 158 ms, at 386 to 439 µs each.

## What is left

Every process hears all of its requester's confirmations. It passes over a line with none of its own, but must hash the whole of one that has any. Many busy workers under one requester therefore each pay for the others' traffic. A filter at the signer would need receipts for subsets.
