# Five seeds in which a fee seemed to pass its bound

**Found by** the simulation at 3bfaa07a. The check was wrong, and the plan was right.

**Trace.** A build that prints each look at a held request gave the same story five times. A request passed its review, was held, and was first released after fees had risen to 20 a vbyte.

| seed | passed its review, epoch | first released, epoch | bound then | fee | the check's bound |
|---|---|---|---|---|---|
| 4930158 | 34 | 223 | 13,230 | 4,500 | 4,374 |
| 4930411 | 147 | 207 | 12,570 | 3,684 | 3,680 |
| 500004930006 | 93 | 128, after a restore | 18,250 | 5,982 | 4,820 |
| 500004930124 | 54 | 140 | 18,250 | 5,740 | 3,024 |
| 500004930163 | 67 | 91 | 23,210 | 6,980 | 6,090 |

**Cause.** Plan 6 [judges such a request as a new one](one-rule-of-admission.md), so its bound dates from its first release. The check still dated it from the first answer `received`, which a held request gets too.

**Fix.** `noteReleases` dates the bound from the first honest state in which the request is past its review and not held. A later hold doesn't move that date. All five seeds play as before up to the failure, and then pass.

**Is it as strict?** Two bugs were planted, and both checks ran seeds 4930000 to 4930499.

| plan | seeds that fail the old check | the new check |
|---|---|---|
| as it is | 158 and 411, falsely | none |
| every release renews the bound | the same two false alarms | 411, at a later payment |
| a payment may spend four times its bound | 180, 360, 361, 408 and the false alarms | 180, 360, 361, 408, 411 |
