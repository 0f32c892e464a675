# A sound quorum waits for a third of a payment's signers

**Found by** an independent tester of the core, on real processes, in 3-of-5, 4-of-7 and 2-of-4. It is the price of [78f95b2](unchecked-note-and-damage.md).

**How it showed.** Under version 3 of the plan, all restart while the ledger is down, and plan a payment. Just m of them are up when the ledger returns, and they pay. If the others then come back and one of the m leaves, those that were away say `halted`, though a quorum is up. It ends when the missing one returns.

**Cause.** A signer [doubts such a payment](unchecked-templates.md) until more peers than may lie have vetted the ledger. Only its own signers can, and where m is below the quorum, a quorum may hold too few of those.

**Why it stays.** Take the two that vouch for liars, and the group for one that was restored from backups. The doubters then hold the same blocks and see the same ledger, but the transaction paid another id. Without a tag nothing in it names the request, and its signatures are the same in both histories. Going on would call an unpaid request `confirmed`, so they wait. Version 4 has tags, and no such wait.

**Weighed and dropped.** Believing two peers if both run this release. Two honest ones vouch for a lookalike too, if they started after it was planned.

**Wrong guess, and a flaw in the simulation.** The test passed at first, for a reason that no real group has. The blocks that the simulation stores for an earlier release's founders named run 0, which is also what a signer assumes of a peer that it hasn't heard from. So absent founders counted as having vetted the ledger. They now name another run. Real runs are numbered at random in every release.

**Tests.** `TestAQuorumWithTwoOfAPaymentsSignersGoesOnUnderRules3` is expected to fail. The same under version 4 passes, and `TestAThirdOfAPaymentsSignersEndsTheWait` shows the way out.

**A slip.** 5f868c1 wrote these tests over the file that held three of 78f95b2's. A second reader noticed, and they are back unchanged.
