# Tying signatures to the charter

**Problem.** A statement is signed over the treasury's address. A trial with the same keys has the same address, so its receipt was "Proved" against production, which had never seen the id. Signers of 0.2.0 must go on verifying blocks through an upgrade that takes days, so the signed text can't change.

## Options for receipts

Only the last was built.

| option | why not, or why |
|---|---|
| Refuse to let keys serve a second charter | It needs a record that lasts as long as the key. The signer can't write beside its key file, and a trial's data folder is the first thing to be deleted. Trials that have already run are in no record. |
| Hash the fingerprint into each link's context, under version 3 of the plan | The smallest receipt, and the outcomes' context has it already. But a confirmation's digest goes into reports, which signers make ahead of the order. At the change of version they would disagree on an entry, unless new state said from which template on. And nothing is bound until the group has moved. |
| **Show the preimage of each statement's block hash** | A block's hash already begins with the fingerprint. No signature, plan or stored byte changes, and 0.2.0's own blocks make bound receipts. |

A statement outside a block had a zero hash, which 0.2.0 never looks at. It now has the hash of the fingerprint alone.

The price is size. A confirmation's receipt out of 1,000 payments grew from 1,484–1,740 bytes of base64 to 3,884–4,364, in three runs. A stream pays that once a line. Three preimages would show that the fact is true, but all five keep the rule simple. Nobody measured the cost in throughput.

Certificates from the disk or from a peer have no blocks, and 0.2.0's notices have none either. A link that is sealed by one of those gets its receipt [on demand](receipts-on-demand.md). I expected one upgraded signer to be enough for a recent receipt. In the test of the upgrade, on a busy machine, it once was not. I did not find out whether a notice or the client's hedging was to blame. The docs promise three.

## New clients, old signers

Taking format 1 "only until the group is upgraded" would leave the hole open, because a liar can always claim to be old. So it is never proof. The client treats it as one signer's word, and a streamed one as a reason to look the request up at once. That is the path that a missing receipt already took. An old signer also becomes the last choice, so the cost ends with the first upgraded signer that answers.

The format is asked for in a header, since 0.2.0 refuses a query parameter that it doesn't know.

Python had never needed the fingerprint, and now computes it from the charter's file. That repeats the encoding, so a test compares the two programs. Writing it into the file would have missed every charter that exists.

## What else names only the address

| signed | now |
|---|---|
| Approvals, peers' links, block hashes, forecasts | They had the fingerprint. |
| Statements between signers | Taken only from their author, or in a certificate of a head that hashes the fingerprint. |
| Batches and read credentials | Signed for the address and the fingerprint, if the charter begins under version 3. No 0.2.0 signer can serve such a charter, so the client needs no negotiation. |
| Transactions | Bitcoin's own: the same keys can spend the same coins. |

Signers still accept the address alone, or 0.2.0's clients and the curl recipe would stop. That costs those callers a second signature check at each signer, and a forger too. What matters is how the trial's batches were signed, and every new charter begins under version 3. Still open are batches that an old client signed for a trial, and a group that is founded twice from the very same charter.
