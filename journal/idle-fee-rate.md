# Health judged an idle group's funds by an old fee rate

**Found by** an independent tester of the operators' desk. The ledger's rate fell from 400 to 2, and `health` went on saying `no-funds` while a withdrawal was paid. After a rise it passed, and a withdrawal was refused for good.

**Cause.** A new rate was no news, so an idle group ran no round for it.

**Fix.** A signer wants rounds until a block of its own with the present rate is ordered. Comparing with the plan's record of its rate would never end for a signer with a slow clock, whose rate the plan drops.

**A wrong first try** ran rounds without end. A signer follows only those of its blocks that carry something, and a rate didn't count.

**Cost.** A few rounds at each change of the rate, and after each start. Those moved concurrent lines in five scenarios' traces, which were written again with the same lines.

**Test.** `TestAnIdleGroupFollowsTheFeeRate`.
