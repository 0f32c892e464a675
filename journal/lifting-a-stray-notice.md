# A halt on the wrong ledger's payment could not be lifted

**Found by** a review of the known issues. A signer that had [read a payment at the wrong ledger node](notice-from-another-ledger.md) halted on the right one. With five up, only emptying it ended that.

**Cause.** The halt is right, since a restored ledger looks the same. Only the operator knows which it was, and had no way to say so.

**Fix.** The halt names the point, and `LIFT_HALT` takes that name. The disk and the backup keep the last four such names, and the signer ignores a notice or a pledge that has one.

| not chosen | why |
|---|---|
| Delete the stored point | A pledge comes back with the stored blocks at the next start. |
| Ignore points up to that position | The right ledger's next payments lie below it. |

**Cost.** The signer has attested two histories of the ledger, so it is one of the two faults, as an emptied one is.

**Test.** `TestANoticeFromAnotherLedgerStopsNoPaymentThatOnlyThatLedgerHas` was expected to fail. It now gives the word, and checks that another point's name lifts nothing.

**Tried on real processes,** 25 ms apart. The wrong node got two large deposits just before the payment, so that the signer pledged its point. With five up, it halted in three runs of three. One lift ended that each time, and held through three kills of all signers. In one run it was restored from its backup after each. Every id was paid once. No run made a notice.
