# Brief reports

**Problem.** A burst of 100,000 deposits to one treasury gave its neighbours a p99 of 720 ms. Applying a deposit takes only about 2 µs, so that was not the cause.

Every signer put every deposit in its block, and every signer logs every block. A deposit with its own txid has 45 bytes, so it took 315 in the order. The benchmark of one treasury hides that, because its faucet gives many coins one txid. A checkpoint follows each MiB of payloads, so those came every 1.1 s at 2,000 requests a second.

| option | verdict |
|---|---|
| A checkpoint each 3 MiB | One pair of runs gave 11,300 a second against 10,000, and a p99 of 142 ms against 162. It leaves the burst's bytes, and triples one treasury's checkpoints. |
| Only three signers report | The others could attest nothing, since a signer attests only what it has reported. |
| Apply deposits by fair shares | Receipts chain the feed's order. |
| **Most signers report a digest** | Three must still match, and one of them must be whole. |

An entry of deposits alone has one carrier, by its position, among the signers that are in the order. An entry with payments has three, so that every quorum that attests it has one. Entries under 1 KiB are reported as before.

A whole report may be ordered before its second and third match. So the plan stores the first one for each of the next 64 positions. A liar can fill those, with about 3 MB, and so have the carrier's dropped. A carrier may also lack the ledger. In both cases the order stops short, and after 12 blocks each signer reports everything whole, for the next 256 positions. Without that rule, `TestLargeEntriesAreReportedWholeOnceAndAlwaysApplied` stops at the first entry of a signer that reads no ledger.

## A confirmation that went back

At first a signer attested all that it had reported, even briefly. But entries are applied in order. Let the one carrier of some deposits die, and a payment follow them. Five signers attest both, and a client hears `confirmed`. If all now restart, and the ledger has lost both entries, the order can apply neither. Nobody halted, and all seven said `submitted`, in the six of nine simulated cases that had a dead signer.

| cure | verdict |
|---|---|
| Three carriers for every entry | The quorum's carrier may lie, or the plan may drop its report. |
| Store the attested point, as for a notice | Another fsync in each round, and backups lack it. |
| Have the plan keep the ledger's hash from brief reports | It costs no round, but is a second check of the ledger, with its own state. Not built. |
| **Attest nothing past one's own brief report, until that is applied** | Every attested entry again has three honest whole reports. |

So a payment in or just behind a large entry was confirmed two or three rounds later, until [pledges](pledges.md) replaced that rule. That was not timed, and the figures below are from before it. The test is `TestSignersHaltIfTheLedgerHasLostAnAttestedPaymentBehindDeposits`.

## Gain

Single runs with a core for each signer, on a busy machine with one disk for all.

| | before | after |
|---|---|---|
| The neighbours' worst half second in the burst: p50 and p99, ms | 404 and 723 | 142 and 336 |
| The same beside 50,000 deposits a second: p99 | 179 | 141 |
| Bytes that a signer writes for a request, at full load | 2,829 | 1,723 |
| Confirmed a second, of 17,000 offered | 10,005 | 10,848 |
| p99 at 2,000 a second, ms | 162 | 138 |

I expected the benchmark's opening deposits to go faster too. They did not, and I did not find what limits them.
