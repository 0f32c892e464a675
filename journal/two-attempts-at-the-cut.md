# Two wrong answers of the cut, and an attempt at each

Both were known issues of [the upgrade from 0.4.0 and earlier](the-cut.md). **Neither is mended.**

## A lookalike that 0.3.0 planned is confirmed

**Attempt.** I had every signer doubt each untagged payment in flight, as if 0.4.0 had noted it: `readDoubt` returned a note from template 0.

**Result,** on real processes. The restored group no longer passes the cut, so it confirms nothing. But neither does a sound group of 0.3.0 that was stopped with a payment in flight (`TestAQuorumWithTwoOfAPaymentsSignersGoesOn`). Its folders look just the same.

The way out would be to run the old release until the payment is confirmed. That release confirms the lookalike too, so sound groups would wait and the restored one would gain nothing. Only its operators know of the restore.

## Six signers that start together

Four old signers have begun a round, with calls that they took without a quorum. They and two others are upgraded. The four make a quorum with either of the two, so neither block of the cut need commit. `TestSuchCallsAreNotJudgedByTheOldRulesIfSixStartTogether` now shows it, and is expected to fail.

**Attempt.** In the first round of the cut, a signer waited for the block of every upgraded peer that it had heard from, and not just for a quorum.

**Result.** The new test passed. But two fixed seeds, 800000000019 and 800000000034, then paid nothing within their 30 s. Any peer that is heard from and signs no block can stop the upgrade so. A limit on that wait would bring the bug back on a slower link, and would do nothing against liars.

Looking ahead in the order was not built. It also fails with liars: a quorum of old blocks that an old signer decided on may show as one honest block to the others, which liars can imitate.

## Why no rule mends either in full

**The lookalike.** Take a group at some backup. In one run it pays X, is restored, plans Y with the same address and amount, and stops before it reads the ledger. In another it plans Y, pays that, and stops before it reads the ledger. With no tag the two transactions are one, so the ledger and the ordered blocks are the same in both. Y is paid in the second run, and nobody can pay it again.

**The calls.** Let one honest block of the old release lie two rounds above such a call. With two liars' blocks and those of two absent signers, that made a quorum, and one of the absent may have decided the epoch by the old rules. The five that upgrade see the same if the liars have only just signed theirs. So they must plan it by the old rules in both runs.

With six honest signers and no liar, looking ahead would do. It needs epochs that are attested only two rounds after they are decided, in the code that the live order shares. That was not built. Upgrading exactly five first avoids the case.
