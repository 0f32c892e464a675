# A long `peer.via` took quadratic time

Left open in [input-bounds.md](input-bounds.md). The TOML decoder compares each key of a table with all before it, and the keys of this table are free, as are those of `moves.toml`. A file within the limit of 500,000 lines could hold up a start or a reload.

The pass that looks for bad keys now counts free ones, in every spelling, and refuses over 20,000. A host of the largest fleet has under 1,000 peers. The first limit, 10,000, overlooked `moves.toml`, which can have a key for each of a directory's 14,000 treasuries. The test is `TestATableOfFreeKeysHasALimit`.
