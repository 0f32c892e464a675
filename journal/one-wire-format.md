# Old signers no longer take part

**Problem.** Signers of four releases could share one order. The replica had 38 tests of a version, and five mechanisms that only kept a mixed group from paying twice or stalling. New meanings were hidden in old fields, so that older programs would pass over them.

**Decision.** The peer link refuses another protocol version, and says which side must upgrade. A rolling upgrade from 0.4.0 would have kept all of this for one more release. The gate by which five signers begin a later plan stays.

| was | is |
|---|---|
| Waiting for upgraded peers, screening batches, withholding a resume, notes of unchecked payments | Gone. No call is taken under an old plan. |
| Slower rounds for laggards under plan 1, and the text about too few at the front | Gone from the live signer |
| Bit 62 of a block's mark | `Unsure`, a byte of its own |
| A lease as a fetch of a reference with no hash | The message `Lease` |
| A chunk's size in a query's offset, and the words "outline" and "branches" among its segments | `Size`, and two subjects |
| Whole manifests | Gone |
| Receipts of format 1 for callers without a header | Always format 2. Format 1 is still read. |
| Blocks of format 1 in every group | Refused, unless the owner supplies an `EarlierFormat` |

**What had to stay.** The plan was to delete `Evidence` too. But epochs of plan 1 have no history, so a peer that liars have left one epoch behind can't replay it, and the cut can meet that. It now runs only for a machine that is an `Unchainer`.

Without the slower rounds, two liars kept a group under plan 1 for 7,988 epochs, and two laggards never got a certified state in 30 simulated seconds. So the cut must not let rounds run on in such epochs.

**Tests.** Six scenarios with twins and made-up parents were written for plan 1. They pass under the live plan with their assertions unchanged, so they stay.

**A gap that the deletion opened.** A liar's notice need not name the charter. Such a statement used to lower a receipt to format 1. Now it would have left the stream of confirmations without one, and that stream has no notary to fall back on. Signers now ignore such a notice.

**Receipts.** Keeping format 1 for callers without the header would have broken nothing. But no current client accepts it as proof, and it needed a second threshold at the notary, which split each call in two. A program that reads format 1 itself must now read the preimages at the end.
