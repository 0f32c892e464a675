# Speeding up one payment

**Problem.** The only way to hurry a payment was a vote on `min_fee_rate`, which lifts every stuck payment, and only after two blocks. A child's row in the statement named no parent, so a fee of 78,580 satoshis belonged to nothing.

**A standing wish, or one judgement.** A stored rate for each template would let the plan try again as coins and budget come back. But the caller would learn nothing from the answer, and the wish would need its own life through pauses, reorganisations and handovers. So a bump is judged once, between an epoch's admissions and its planning, and its answer says what happened. It names a rate and not an increase, because the clients send each such item to several signers.

**Whose money.** Children are outside a request's bound on fees, which is right while only the market causes them. With bumps under the same rule, a stolen key that may pay only listed addresses could have given the whole `child_fee_budget` to miners each day, and left none for stuck payments. So a payment's children are held to its request's bound when a requester asks. The cost is that a small payment can be lifted to only about twice the market's rate. For the same reason a bump leaves one place in its cluster for the group's own child.

**Cheap children.** A bump below the group's own rate is refused. A child that falls below the nodes' floor with its parent can't be helped by another.

**The books.** A child's row has its parent's txid, and not the request's id: a shared parent has many, and a back end that reconciles rows by id would take the child for a second payment.
