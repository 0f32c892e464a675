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
| Batches and read credentials | Signed for the address and the fingerprint, if the charter begins under version 3. No 0.2.0 signer can serve such a charter, so the client needs no negotiation. Otherwise see below. |
| Transactions | Bitcoin's own: the same keys can spend the same coins. |

## Batches that name only the address

At first every group also took the address alone, for the sake of earlier clients. So whatever those, or the curl recipe, signed for a trial was paid in production.

**New charters** now have one audience, in blocks too. Release 0.1.0's Go client can't load such a charter. 0.2.0's can, and prints the signers' advice to upgrade. The advice is in every error for a bad signature, since finding out which mistake it was would take a second check, from a forger too.

**Regtest is the exception.** With one audience everywhere (8bde1cb), 0.2.0's clients, its curl recipe, and a Python client that is given an address and no charter all stopped working with `quorate dev`. Nobody gains by that where coins are worth nothing, so a regtest group takes both. No 0.2.0 signer can serve it, so its blocks are valid for all or none. The price is that a trial on regtest doesn't show that a client is too old for production.

**Charters of earlier releases** must keep their clients. Only the last option was built.

| option | why not, or why |
|---|---|
| Accept both audiences in blocks, and let clients switch at version 3 | A block's validity can't depend on the plan's version, so upgraded signers would accept both from the start. A block's batch may have any key, so one liar could make a block that 0.2.0 refuses and the others build on. With three or four upgraded, neither side has a quorum. This is from reading the code, not from a run. |
| A second signature in a header | Blocks don't carry it, so one liar gets round it. |
| Stop taking a key's old form once it has used the new | It needs no operator, but cuts off an old client that shares the key. |
| A switch in the policy that ends the old form | Replacing the requester's key is already such a switch: five approve it, it takes effect at one point in the order, and it works under version 2 and with old clients. |
| **A tag in the body's white space** | Every release signs it, carries it and finds the same blocks valid. So clients send it at once, with nothing to negotiate, and it protects production even if the trial still runs 0.2.0. |

The tag has one bit of each hex digit of the fingerprint, so that `tr` can write it. 64 bits keep charters apart that honest operators made; they are not meant to resist someone who chooses both. It costs 68 bytes a batch, and clients leave it out where the audience does its work. The API checks it for the sake of a clear answer, and the plan checks it because a liar skips the API. Version 2 must plan as 0.2.0 does, and so admits it.

What remains, all for a production group with an earlier release's charter:

- An untagged batch is paid if the address and the key match. That includes one that an old client sent to a new trial, which refused it.
- Until version 3 of the plan, a liar or a signer of 0.2.0 can bring in a batch with another tag.
- A read credential has no body. It is good under another such charter until it expires, within a day.

Replacing the requester's key ends all three for that requester. And a group that is founded twice from the very same charter can't be told from itself.
