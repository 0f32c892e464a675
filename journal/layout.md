# The layout, and the parts of the two large types

**Problem.** `internal/` had about fifty flat packages, and nothing showed which were the protocol. `Replica` had grown to 147 methods and `Orderer` to 127, with 41 tests for a missing state and nine assertions between them.

**Folders** (1f19fe4). A strict order of eight folders failed on two imports: `bitcoin` needs the lanes of SHA-256, and `charter` needs `receipt`. Moving those would have put them where nobody looks, so two pairs of folders share a tier. One import ran from the product to the benchmark, for the amounts of test coins. `test/layout` keeps it so.

**Parts** (421acd5, 2446ad0). A change of structure should change nothing, and a seed's digest shows that: 48 and 110 seeds gave the same digests before and after.

| | methods before | after | assertions |
|---|---|---|---|
| `Replica` | 147 | 54 | 8 to 13 |
| `Orderer` | 127 | 33, or 71 with the DAG that it embeds | 1 to 17 |

A signer is now `running` or `stateless`, which leaves 14 tests for nil. No part points back to the whole. The order's parts still share the DAG and write to it, and the replica's `demand` takes eleven collaborators, so the parts are less independent than the counts suggest.

**Words.** Crews, slices, claims, witnesses, lives, leisure and others took the field's names, and older entries here keep the old ones. The code still says liar and twin, which the glossary defines. Names that users see are unchanged.
