# Keeping failures out of the client's tail

The wait that counts ends when the client hears `confirmed`. The group needs no leader, so two bad signers barely slow it, but a client that happens to talk to them can still wait for a timeout. With batches spread evenly, two frozen signers hold two sevenths of the requests.

All figures are from one shared 32-core machine with unpinned signers and a load average of 30 to 110. They compare options. They are not the system's performance.

## What was built

- **Submitting and confirming are separate.** A POST returns at the acknowledgement, and one stream brings all confirmations. Holding a call open for each batch would take 50,000 connections at 2,000 a second with a 100 s ledger delay, so that was rejected on paper.
- **A signer's delay is the larger of its recent answers and the age of its oldest call.** The age shows a freeze before any answer could. Signers that are passed over get probes, never real requests.
- **The time to hedge follows the second-quickest signer.** When all slow down, it grows with them. A budget bounds what is left.

| run | hedged calls |
|---|---|
| 27 s at 2,000/s, with four freezes of two signers | 20 to 28 |
| a burst of 200,000 | 0 |
| 40,000/s for 5 s, against a group that confirmed 12,000/s | 56 |
| a 6 s split, while the client held 256 batches | 254, nearly all at the heal |

The hedge time began as twice the usual delay plus 10 ms. With 40 ms added to every link, an acknowledgement took about 270 ms, and 940 to 1,170 ms at p99 around a freeze. It is now one and a half times plus 15 ms, which is about the same on one site. That run was not repeated.

## Noticing a frozen stream

The first version waited for 250 ms without a heartbeat. A run with eight faults had p99 246 ms in the stretch *before* a freeze, which first looked like a problem with the heal that began that stretch. Logging each change of stream showed the cause: the stream's signer had frozen, and requests scheduled one ledger delay earlier paid for it.

Heartbeats every 20 ms would cost every stream five times the writes, busy or not, and were not tried. Instead, when a busy stream is silent for 20 ms, the client probes its signer, and moves as soon as any call there is late.

Four runs, alternating, of `quorate bench --duration 27s --coins 200000` with each pair of signers frozen for 3 s in turn. These are the longest pauses in confirmations around each freeze that hit the stream's signer:

| detection | pauses, ms |
|---|---|
| heartbeats, and a check every 250 ms for a slow signer | 88, 193, 195, 255, 255 |
| **with the probe** | 40, 46, 51, 74 |

The first row is `client/pulse.go` with `busyRuns` out of reach; commit `897fbb5` has that behaviour. On a starved machine the stream also moves without cause about once a run. That costs one call and loses nothing.

A second stream from another signer would hide one freeze entirely. It would also double the cost of events, and both signers can freeze together. It was not built.

## What failed

At 50,000/s the client had no stream for 3 s. Every signer had answered "retry later" to batches, and the router applied that to all calls. Reads and batches now have separate limits. In the next run, at 40,000/s, each stream followed the last within a millisecond.

## Other runs

| case, at 2,000/s | result |
|---|---|
| two killed, two frozen, two 200 ms slow (before the probe) | p99 from one second after the fault: 74, 52 and 65 ms; 114 ms before any fault. A repeat under a higher load average gave 184, 92 and 64; 192 before any fault. |
| 40 ms on every link between signers, two frozen | longest pause 338 ms; p99 512 ms after one second. With all seven up, p99 was 806 ms, and 400 ms to the acknowledgement. |
| every request its own call | p99 246 ms, at a load average of 34 |
| a 6 s split, then the heal | the waiting requests were acknowledged within 0.5 s in one run, and 1.3 s in another |

One early run had p50 550 ms for four seconds after two signers resumed. The load average rose from 20 to 49 during it, and no later run showed that. Its cause is not known.

The client costs 8 to 12 µs of CPU for each withdrawal (`go test ./client -run - -bench Send -cpu 1`), with a stand-in server in the same process. About 30% of that is decoding JSON.

## The fewest open calls

Quick signers used to take turns. Under overload, latency shows a queue only a second after it formed, so batches herded onto three signers while others had none. Now the quick signer with the fewest open calls gets the batch, which also keeps a second batch from a signer that has just frozen. A hedge, or a stream that moves, goes to the one that answered last, since two may freeze together.

At 2,000/s, with pinned signers on a busy machine and a fault every 2.5 s, this is the worst stretch's p99 in ms:

| | two killed, frozen and slow in turn, and their returns |
|---|---|
| 0.1.0's routing, commit dadfe97 | 62, 50 |
| with these changes, and fewer rounds | 40; 146 in a run that was slow throughout |

The largest waits were 109 and 72 before, and 68 and 166 after. Five freezes in 17 s gave 62 in both of two runs.

**A heartbeat hid a freeze.** For a while all streams got their heartbeats at the same moments, busy or not. The client takes a heartbeat as the end of a busy spell, so one freeze went unnoticed for 159 ms. A heartbeat now needs 50 ms of silence first.

**An idle client kept its group busy.** Each pick probed every signer that had not answered for 500 ms, and the stream's guard read the balance four times a second while anything waited. Each of those takes rounds. Only signers that are passed over are probed now, and the guard asks for `health`, which takes none.

## The gap between batches

Three runs each at 2,000/s, alternating:

| gap | p50, ms | p99, ms | cores a signer |
|---|---|---|---|
| 1 ms | 17.9, 17.9, 20.3 | 31, 32, 39 | 0.41, 0.44, 0.43 |
| **3 ms** | 18.5, 19.5, 18.7 | 31, 32, 30 | 0.39, 0.43, 0.41 |
| 6 ms | 21.1, 21.7, 21.3 | 32, 34, 32 | 0.36, 0.40, 0.38 |

It stays at 3 ms. Where CPU is scarcer than time, 6 ms buys 7% of it for 2 ms.
