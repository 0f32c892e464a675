# A bad Bloom filter cost the whole disk

**Found by** an independent tester of the disks, at about 19 million coins. One bit in the filter of a table without the store's own keys made the signer set its disk aside.

**Cause.** The salvage judged the index by scanning it, and no scan reads a filter. It found nothing to rebuild.

**Fix.** It checks every block of every table. The rebuilding reads no filter, so nothing is lost.

**Test.** `TestEveryBlockOfATableIsCheckedAndABadFilterLosesNothing`. The tester's script passes. A salvage reads the tables once more.
