# A long `peer.via` took quadratic time

Left open in [input-bounds.md](input-bounds.md). The TOML decoder compares each key of a table with all before it, and this is the only table whose keys are free. A file within the limit of 500,000 lines could hold up a start or a reload.

The pass that looks for bad keys now counts free ones, in every spelling, and refuses over 10,000. A host of the largest fleet has under 1,000 peers. The test is `TestATableOfFreeKeysHasALimit`.
