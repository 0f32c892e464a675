# On Bitcoin, a second charter on the same keys halted a live group

**Found** in an independent review of the documented limits.

**Cause.** The simulated ledger notes [which charter holds an address](one-charter-an-address.md). Bitcoin has no place for that, so each charter passed for the holder.

**Fix.** `init` and a starting signer put an empty `HOLDER-` file beside the key and in the data folder, or in whichever can be written. Its name has the network, the address and the charter. `init` refuses another charter unless it gets `--other-group-ended`.

**Cost.** It misses operators who use the key with neither folder's file, as when the key's folder is read-only and the data folder is new. A second group needs five of those.

**Test.** `TestInitRefusesASecondCharterOnTheSameKeys`.
