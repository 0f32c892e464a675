# A payment that was mined after a second salvage left its id ambiguous

**Found by** an independent tester of the [move past a dead successor](past-a-dead-successor.md). Group A was salvaged into B, and B into C. A payment of A's was then mined.

**Cause.** B's checks listed it as late, but tried only B's tags on B's own requests. And A's check knew its handover for final only from B's charter, so with C's it advised the flag that had just been given.

**Fix.** B's check also tries A's tags on the requests that B inherited, by the same proof. A's check finds the groups between in its directory, which `move` needs there too.

**Cost.** B's check holds A's tagged transactions in memory, unless B has paid.

**Test.** `TestTheChecksConfirmAPaymentThatIsMinedAfterASecondSalvage`.
