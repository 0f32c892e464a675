# A successor's balance showed a negative `held`

**Found by** an independent tester of the operator's tools.

**Showed as.** A successor inherited 5,000 unpaid ids of 21 million bitcoin each, and `balance` gave `held` as -7946744073709551616.

**Cause.** Funds bound the sum of admitted requests. But a salvage also hands over ids that only the records have, whatever their amounts.

**Fix.** The inherited sum stops at 2^62 − 1 satoshis, over 2,000 times all bitcoin. Those requests are never released, and nothing is derived from the sum. Their count stays exact.

**Test.** `TestTheSumOfUnpaidIDsDoesNotOverflow`.
