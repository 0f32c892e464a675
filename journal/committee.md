# An era names its committee

**Problem.** Members can't change while their keys are read from the founding charter, which nearly every package holds. A review counted 125 such reads in 23 packages. The danger is the one that a change of members misses: it compiles, passes every test with unchanged members, and goes on trusting a replaced key.

## Options

None of these affects speed, so none was timed. Only the last was built.

| option | what a missed reader does | cost |
|---|---|---|
| `Charter.In(lineup)` returns a charter with other members. The design for changing members proposed it. | It has the founding `*Charter`, of the same type, and trusts the old key in silence. No list can find it, since right and wrong reads look alike. | Almost no edits |
| The charter holds the present members behind an atomic pointer. | It is right, unless it kept a copy. But a block of the old era could be checked under the new keys, and all signers of a simulation share one charter. | Few edits |
| A `Committee` that embeds the charter | The charter's `Members` and `Wallet` shine through it, and read like the committee's. | Fewer edits than the next |
| **A separate type.** The charter loses every method that checks a member. | It doesn't compile. | 153 files, nearly all by one word |

## What was built

`Member`, `Identities`, `NewVerifier`, `Approve`, `VerifyApproval` and `Approver` moved to `Committee`. A committee points to its charter, so the two can't disagree. The configurations of the signer, the replica and the backup embed a committee in place of the charter. Their reads of `cfg.Charter` stayed as they were, and each literal that set only a charter stopped compiling.

The codec of payloads used to keep the charter with which it was made, and `Parser.In` would have carried that into the next era. The parser now passes its committee with each block.

Two ways to the founders are left, and `test/layout` lists their users: `Charter.Founding`, and the field `Members`. I wanted to hide that field, but the Go client's example ranges over it, and charters are built by setting it. The admin page read it from a template, where no compiler looks. I found that one by searching, so the test reads the page too.

**No era encodes a committee yet.** A second format would have let a test change the keys at a real end of an era. But a signer would then accept such an era, and nothing could yet rebuild its links, or check the era's first checkpoint. So the tests start from a committee that differs from the charter's in one seat, which shows that nothing below reads the founders.

## What a change of members must still do

- `Era.committee` returns the new one. The parser, the plan and the backup follow from there.
- A signer makes its links and its notary once. It asserts that each era has the committee that it started with, so it stops until someone makes it rebuild them.
- An era's certificate is also the proof of its first checkpoint. The committee before signed it, but `Parser.certifies` and `catchup` check it with the era's own. A proof with the leaver's signature would be refused.
- `Parser.In` and `checkEra` skip eras, which is right only while all have one committee.
- A backup's entries are checked with the present holder's key, so a newcomer can't read the leaver's.
- `directory.Treasury.Committee` and the client's `trusted` need the chain of eras. So does the Python client, which has no such border.
- Twenty files use the founders' wallet for addresses, sizes or salvage. Signing, checking shares and the plan use the committee's.

## A wrong guess

With five signers up, I expected the newcomer's signature in every receipt of a confirmed payment, and so a refusal under the founders' keys. Three runs of ten had a receipt that passed. Once the order has recorded a payment, three signatures prove it, and they need not include the newcomer's. The test now puts that seat's signature into the receipt itself, once with each key.
