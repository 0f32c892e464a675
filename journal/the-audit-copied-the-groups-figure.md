# The audit copied the group's own figure

**Found by** a reviewer, who had a predecessor sweep 7,000,000 satoshis into a wallet that its successor had closed. Both audits passed.

**Cause.** The audit held requests against transactions, and the ledger's sums against each other. It never held the ledger's coins against the group's figures. It printed `closed` from the group's own `given_up`, and hid a negative result.

**Fix.** It now works out every unspent coin from the feed and the transactions. Each treasury's coins must add up to what it has credited, frozen and given up. Those in closed wallets must be the ones given up, and each record of an uncredited payment must be one of them. An uncredited coin that the group or its predecessor sent fails the audit until old keys have spent it. For plan 7, which kept only a sum, the audit names the coins. [Comparing two moving records](auditing-coins-while-they-move.md) has the design.

**Seen on release 0.7.0.** A waiting withdrawal of 30,000,000 satoshis paid the treasury's own home after that had closed. The release's audit passed. The new one, on the same running signers, failed with `own_uncredited` and named the coin.

**Tests.** `TestTheAuditFindsWhat070LostInAClosedWallet` has that release lose a coin on Bitcoin, and demands that its own audit passes and the new one doesn't. `live/places_test.go` puts coins in no place, or in two, and moves the ledger during the audit.
