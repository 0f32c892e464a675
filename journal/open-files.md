# Idle connections and the limit on open files

## The problem

Idle API connections used up a signer's files. Its next write to disk failed, which stops a group by design; three signers exited, and the quorum was gone. The API was not the only way there. Each store could keep 4,096 tables open, a hung ledger got a new connection for each submission, and each silent peer got about ten overlapping dials.

## Options for a full listener

| option | verdict |
|---|---|
| Stop accepting, as `netutil.LimitListener` does | On paper: the disk is safe, but the idle connections now lock out a pause |
| Shorter timeouts | On paper: the flood reconnects |
| One queue, whose oldest goes | On paper: a flood displaces event streams and calls in progress |
| Drop the silent first | On paper: the flood sends one byte, and then the only silent connection is the real newcomer |
| **Separate room for strangers and for the known** | Chosen. Whoever has no key competes only for the moment between connecting and proving one. |

Two things protect that moment. Sources are hashed into 256 queues and the longest loses its oldest, so a flood from a few addresses drops its own. And drops are paced at 8,000 a second, which gives each stranger a quarter of a second at the usual limit. A fixed grace of 100 ms was the first idea, but on a small port it makes the kernel's backlog take seconds to clear.

A flood from thousands of addresses, faster than that pace, still fills the backlog. The signer stays up, and its known connections stay; only a firewall can help new ones.

## Measured

`TestPaymentsAndAPauseGetThroughAFloodOfEveryPort` runs real processes with a limit of 256, and holds 272 connections to each of eight ports. On 0.1.0 the first payment had not come through after 25 s over plain HTTP, and under TLS two signers logged about 7,700 errors each. With the change, on a busy machine, 30 payments by new clients took 16 to 36 ms, six pauses took 40 to 71 ms, and no signer was seen with more than 98 files. In those runs the flood of the TLS ports was lighter than the test's is now.
