# A salvage without folders missed a later wallet

**Found by** a reviewer, and shown by a tester on btcd.

**How it showed.** With every host and `charter.eras` lost, a salvage moved 1 of 91 million satoshis, and its check then said "unspent 0".

**Cause.** A missing chain of eras was taken for an empty one.

**Fix.** On Bitcoin, a salvage or a check without an original folder demands `--last-wallet`, which must agree with the chain. It also stops at a wallet key that is in no known wallet. The key files alone would not do: a wallet can begin with no new key of those who check. `--treasuries` is now demanded of a restored folder too.

Another tester then hid a closing with a stale chain, so that a late payment which had been repaid was listed to credit. Where several wallets seem open, the commands therefore demand `--closed-wallets` too.

The same reading found that a successor's salvage took a node's empty answer about an unlisted predecessor for "no late payments". It now asks for that group to be listed.

**Tests.** `TestASalvageWithoutDataStopsAtAnySignOfALaterWallet`, and `TestAnUnlistedPredecessorWithNoHistoryMayHavePaidLate`.
