# A salvage left coins behind, and said that none was left

**Found by** an independent tester of upgrades, succession and salvage.

**How it showed.** The simulated ledger was restored to between a deposit and the vote that made it watch that address. Three quarters of the funds stayed under the old keys, and the check said `unspent 0`.

**Cause.** The commands took the node's totals, which cover only what it watches.

**Fix.** `salvage`, `check` and `move` vouch for the folder's ranges as a signer does, and go on only once the node has them all. If it has, that is one call. Merely refusing would have left only wallets, so the same call is the way out: the node takes a range once three operators ask at the same time.

**Cost.** Those three must run a command together, with `--wait`. Storing their votes would spare that, but would need a new ledger node. `--without-data` now needs the key's passphrase.

**Test.** `test/cli/salvaged-unwatched.txtar`.
