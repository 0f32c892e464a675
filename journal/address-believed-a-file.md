# `quorate address` believed a stale file, or one signer

**Found by** two testers. With no signer in reach, or only one that had missed a closing, the command printed a closed wallet's address and exited with 0. A deposit there was not credited.

**Cause.** Commands without a key had a way of their own to fetch the chain of eras, which was content with any one answer, and `address` fell back on the file.

**Fix.** That way is deleted. `members.Present` runs the client's roll call, for `address`, `members save`, `members rekey` and the fleet's commands. Whatever derives offline must be given the wallet's number: `address --offline`, Python's `Addresses.address`, and Go's `AddressesIn`, which replaces `AddressesOf` and `NewAddresses`.

**Cost.** These commands fail while the group has no quorum, or has yet to start. `members save` then still keeps the links that it got, for a salvage, and `--roll-call` lowers the count as for other commands.

**Also.** `setup` founded a folder though one or two signers said that the group had run and the others were silent. It now refuses. Total silence must still pass, since no signer of a new group runs yet.

**Tests.** `test/cli/roll-call.txtar`, `quick-setup.txtar`, and Python's `test_no_wallet_is_assumed`.
