# A signer without its wallet key counted as able to sign

**Found by** two testers. Two signers restarted without their wallet keys, and `QuorateNoFailureToSpare` stayed silent. With three, `members show` said that seven could sign.

**Cause.** Both went by what the committee says a seat holds.

**Fix.** A signer tells its peers that it lacks a key, as it does when it lacks the ledger. That needs no block, so it works in an idle group and under any plan. Older signers ignore the word. It excuses no duty. Health names the wallets, and `members show` subtracts by that. The signer has an alert of its own too.

**Cost.** Such a signer exchanges statuses with its peers every 2 s.

**Tests.** `TestASignerWithoutItsWalletKeyIsNotCountedAsAbleToSign`, `lost-wallet-key.txtar` and `alerts_test.yml`.
