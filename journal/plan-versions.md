# Changing the plan without planning an epoch twice

**Problem.** A signer stores its state now and then, and replays the blocks since. Release 0.1.0 had one version number for the stored format and the plan together. A program with any other plan would replay a signed epoch into other templates, and pay a request twice.

## When the rules change

| option | why not, or why |
|---|---|
| Drain the group, then upgrade | A signer that was killed or is behind still replays old epochs. Nothing checks that the operators drained. |
| An epoch number in the configuration | Operators must agree on it out of band, and one typing error splits the group. |
| An operators' approval | It works, but a group that forgets it keeps every fault of the old rules. Defaults must be safe. |
| **Each block says what its author knows** | The change needs no action, and is a function of the order. |

The last epoch under the old rules only *agrees* on the new ones. Their state is set up at the start of the next. So an old program can finish and store that last epoch byte for byte like a new one, and stops cleanly before the next.

A quorum that includes two liars could leave three upgraded honest signers on their own. So the change waits for members that are at work with an older program. One liar could then hold it for ever, so the wait ends after a day. Version 1 gets no such wait: its programs can't read the new blocks at all.

New treasuries start under version 1 too. Starting them later would need the founding version in the charter, and a signer that ran `init` with a newer program than its peers would disagree with them. That was wrong, and they no longer do: see [excused parents](excused-parents.md#the-redesign).

## The stored bytes

Snapshots are checked by three signers' hashes, so the bytes can't depend on when a signer was upgraded. A migration that fills in new state on opening would break that. Format 2 is therefore format 1 with trailers, and each trailer is constant or absent until a new block is ordered. Only the head page is rewritten.

## How it is known to be the same

`golden_test.go` has six fixed histories of 1,500 epochs. Their hashes cover every answer, template and vote and the final store, and were made by running the same histories on `d9c197f`. Between them they have 93 templates of 64 bytes, 99 consolidations, 127 fan-outs and 229 changes of policy or pause. The test strips the head's trailer before hashing. That the hashes match also shows that the stripped store is a true store of 0.1.0, so the upgrade test needs no binary fixture.

The first run failed on all six. The plan was the same: I had hashed a printed `Record`, and that type had gained a field. The histories now name each field.

## Keys that version 1 renamed

Binding each key to the charter's name, as first planned, is wrong for a key that was already renamed: its ids under the present name would all be new again. It keeps the present name and inherits the charter's.

Records hold a name and no key, and old policies are not kept, so other moves can't be reconstructed. Looking under every other name would make two requesters' equal ids collide, and slow every group. So only names that had left the policy are searched, only among old records, and only for the same address and amount. Keys that the charter and the last policy list alike skip this, which is the usual case.

## The policy's new fields

A policy's bytes are in fingerprints and signatures, and it is not the last field of either, so a trailer can't be told from what follows. New fields go in front, behind tags above any possible count of requesters, and only when set.
