# The seventeenth late deposit stayed

**Found by** an independent tester of the core, in [the first bound on sweeps](rounds-of-sweeps.md). Seventeen customers each paid about a bitcoin to a retired treasury, and the last was not swept.

**Cause.** A vote allowed 16 rounds of one size, however little they cost.

**Fix.** Past those 16, rounds go on until their fees reach a thousandth of the balance. At 2 satoshis a vbyte, 200 deposits of a bitcoin are all swept. A sum that goes round loses that thousandth, or as much again if it crosses a power of two.

| option | why not |
|---|---|
| Let the count decay with time | A circle would burn everything, only more slowly. |
| Start the count again when a deposit is as large as the last | A wallet that sends back a fixed refill does just that. |

**What remains.** Equal deposits can't be told from one sum that comes back. So the seventeenth small one still waits for the next, or for a vote: `TestAnyNumberOfLateDepositsIsSwept` is expected to fail.

**Tests.** `TestLargeLateDepositsAreSweptWhileTheirFeesAreSlight` and `TestALargeSumThatComesBackLosesAboutAThousandth`. The circle on btcd now pays 50 satoshis a vbyte, so that it still ends after 32 sweeps.
