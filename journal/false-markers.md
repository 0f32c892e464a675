# Fewer keys than the threshold halted a group

**Found** by an independent tester of the Bitcoin back end. In 2-of-4, one member spent its own money from `multi(2, its own key, the four keys)`. All signers halted for good.

**Cause.** A spend from an unwatched address counted as the group's if its script had any first key, and then the group's.

**Fix.** It counts only if that first key did not sign. Nobody knows a true marker's secret, and otherwise the threshold of the group's keys has signed. That takes one check of a signature. It also catches a member's key that is listed twice.

| other option | why not |
|---|---|
| A signer ignores unwatched coins | A restored group may have forgotten both a vote for more addresses and a payment from them. It must halt, or it pays twice. |
| Test whether the marker is the group's | That needs the address's index, which the script doesn't show. |

**Cost.** A signer of 0.5.0 still halts. After an upgrade and `LIFT_HALT`, a group that had halted so paid again on btcd.

**Test.** `TestFewerKeysThanTheThresholdMakeNoSpend`, whose witnesses btcd's engine accepts, with three hash types.
