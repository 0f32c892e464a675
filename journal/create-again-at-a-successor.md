# A repeated `treasury create` counted as new at a successor

**Found by** a tester's reading of the code.

**Cause.** The command knows a repeat by the group's list of recent creations, and asks for `--first` if that list doesn't reach back to treasury 1. A successor inherits treasuries and no list, and an empty list passed for a whole one. Five operators' scripts would have created them all again, for good.

**Fix.** An empty list is whole only in a group of one treasury. The cost is the flag at a successor's first creation; later ones needed it already.

**Test.** `test/cli/salvage-of-many.txtar`.
