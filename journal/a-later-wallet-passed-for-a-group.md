# A salvaged group's later wallet passed for a group that may sweep

**Found by** a tester of the closing of a successor's wallet.

**How it showed.** `wallet close` asked for the sweeps of a group that never existed, and refused without `--ended`.

**Cause.** A charter names earlier groups and their later wallets in one list. The command told them apart by the old group's chain of eras, which a successor's folder need not have.

**Fix.** The list has an order: a group, its later wallets, and its predecessor. So the old charter alone says where the wallets end. `EarlierGroups` reads it in that way for every command, and so also learns how many wallets each group ended with.

**Test.** `TestASalvagedGroupsLaterWalletIsNoGroupThatMaySweep`. There is no cost.
