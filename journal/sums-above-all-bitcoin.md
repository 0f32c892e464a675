# A stored sum above all bitcoin passed for damage

**Found by** reading, and then shown on real signers. A ledger node of 0.3.0 gave an address 45 million bitcoin. Two requests for 27 million waited to share a transaction when a volume limit was set. After a checkpoint and a restart, all seven signers set their data aside and waited for a peer's state. With 17 million they came back.

**Cause.** The volume's slices are sums, but were read with the bound of one amount. The limit doesn't bound them, since a backlog that is older than the limit is paid beyond it.

**Twin.** A template's outputs were read in the same way, and before version 4 of the plan a sweep can have a larger one. A group of 0.3.0 with such a sweep in its checkpoint set all seven folders aside at the upgrade. The other uses of `ReadAmount` read single requests, rates and fees, or a part of one request.

**Fix.** `bitcoin.ReadSum` has no bound. Nothing that is derived or stored changes. That sweep still never confirms.

**Wrong guess.** The first two scripts passed, because they ended before a checkpoint.

**Tests.** `TestAVolumeOfMoreThanAllBitcoinOutlastsARestart` and `TestRules3SweepOfMoreThanAllBitcoinOutlastsARestart`. **Cost.** None.
