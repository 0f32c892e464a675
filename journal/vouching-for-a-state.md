# An upgrade from 0.1.0 stalled with two signers at the front

**Found by** [an independent tester](short-front.md). Two signers were level, two far behind, and one was empty. With the other two gone for good, only a salvage was left.

**Cause.** A copy of a state needs three signers' word, and 0.1.0 signed none.

**No rule can end that by itself.** The three see the same if the two are liars who made their state up. The signed blocks that led to it are dropped. The votes in the last ones cover a chain of outcomes, which can't be checked against a state. Whoever copies an invented state signs its payments.

**Fix.** The holders' health names their state. Each operator who believes them gives that name to its own signer, through `LIFT_HALT`, and the signer's statuses say so. Once five do, each signer that is behind attests the state that its own operator named. That completes the certificate, and the rest is an ordinary copy. The word is not stored.

| not chosen | why |
|---|---|
| `quorate moved` | It names no state, and would excuse copied folders too. |
| One operator's word | Two liars would need to deceive only one. |
| A certificate of two | Every check of a certificate would need the exception. |

**Cost.** Five operators restart their signers. They trust the holders with the funds, so a salvage is still the way if they doubt them. Four folders must be left, since an empty signer needs four intact peers.

**Test.** `TestTwoSignersAtTheFrontBringThreeThroughTheCutFromPlan1` was expected to fail. It now gives the word, and checks that four words and a wrong one do nothing. On real processes of 0.1.0, the tester's script pays once it gives the fifth. Unchanged, it gives none, and still waits.
