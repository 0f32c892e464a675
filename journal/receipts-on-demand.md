# Receipts on demand

**Problem.** Signers kept a link's tree for 30 s. A back end that was down for 40 s got no receipt for 748 of 777 payments, and `--receipt` exited with 0 all the same.

## Options

Only the last was built. The others were ruled out by counting.

| option | what it costs |
|---|---|
| Store every link's tree and a certificate | At least 32 bytes a request and some 900 a link, for good, in a state that already grows by 21 GB a day at peak. Signers' certificates differ, so they can't be in the hashed state, and a signer that copied it would have none. Nothing for the requests of earlier releases. |
| Prove a record against a checkpoint | No new signature. But the state is hashed in segments of up to 64 pages, so the proof is a segment and the manifest: far too large, and full of other requesters' records. |
| Order the old facts again, in a new link | Rounds for each read, and a change of the plan, so nothing until the last operator has upgraded. |
| The client collects three signed answers | Three calls for each read, and the logic in every client. 0.2.0's clients gain nothing. |
| **The signer that is asked has its peers sign a tree of the facts** | One exchange. Each peer reads the records, and signs once for all the calls that share the query. |

## The same bytes

The signed thing is an ordinary statement, of a link at height 0, which no chain has. So there is one reader of receipts and not two, and 0.2.0's clients can check these too. One statement has both chains' heads, so a query may mix refusals and confirmations.

Could such a statement pass for something else? Signers take a statement only from its author, or in a certificate of a head whose context hashes the fingerprint and a step. Here the context is zero. Clients take a `received` receipt as fresh only above an epoch that five signers named, and a streamed confirmation only above the stream's position. Height 0 is above neither.

## Three signatures are enough

A chain's receipt for `confirmed` has five, because signers attest an entry before the order applies it, and a later read waits only for five marks. A notary signs only what its ordered state has. Any later read is ordered after that epoch, so one honest signature is enough. So receipts come with four signers down, and from the third upgraded operator on. Format 1 still gets five, since its readers know no other rule.

The asking signer may know of a confirmation two rounds before its peers have ordered it. They then say nothing, and it asks again after 50 ms.

Signatures are checked here without the cofactor. Otherwise a liar that answers first could make every such receipt fail in OpenSSL.

## Outside the replica

The notary has goroutines of its own, and the loop only reads records for it, 64 in a turn. It changes no state, so I kept it out of the replica's effects. The price is that the simulation doesn't run it. Its own tests run seven notaries on a fake clock, with liars and a flood.

`Prove` takes any records that a look-up gave, so a resend of a settled id can be answered by a look-up and a proof, with no round. Today such a resend is still ordered.

## Figures

Seven signers in one process on loopback, with 1,000 paid requests in the cache, calling `Signer.Prove` directly. Three runs, on 32 cores with a load average over 60, so the times are only bounds. Records that must come from the disk were not measured.

| | |
|---|---|
| one request, median of 51 | 1.6 to 1.8 ms |
| 1,000 requests, median of 51 | 4.6 to 5.3 ms |
| 256 callers with one request each | 19,700 to 22,200 calls a second |
| rounds for all of that | 0 |
| one request's receipt, in base64 | 984 bytes, or 1,412 out of a tree of 1,000 |

## What went wrong

- The first regression test restarted the signers and asked. It passed on 0.2.0 too: a restart replays the logs since the last checkpoint, and so rebuilds the links. It now orders a MiB first.
- The stand-in group of the clients' tests signed whatever it was given, which made the liars in those tests right. It now checks the records, as peers do.
- For a missing receipt, the Go client first read the status again at three other signers. I replaced that after a failure under load, since a hedge can bring three old signers' answers before the one that has a receipt. It now asks all once.
