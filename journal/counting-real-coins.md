# A request within its bound got `fee_limit`

**Found by** the plan's own tests. It was a known issue.

**How it showed.** Four coins of 60,000 satoshis could pay a request within its bound, yet it was turned away.

**Cause.** Coins count at the least value of their shelf, here 57,344, so the plan expected a fifth input.

**Fix.** Under plan 6, before it turns a request away or lowers its rate, the plan reads the confirmed coins that the payment would take. Making every count exact would put reads of the disk before each payment.

**Cost.** Up to 128 coins are read, only for a request within an eighth of its bound.

**Still open.** A payment that needs consolidations, or unconfirmed coins, is still counted by shelves.

**Tests.** `TestARequestThatFourCoinsBarelyPayIsAdmitted` and `TestCountInputsForeseesAPick`.
