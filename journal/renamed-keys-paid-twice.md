# Keys that 0.1.0 renamed or removed were paid twice

**Found by** an independent tester of the operator's tools, on real processes. A key that was renamed and named back retried while one signer of 0.2.0 held the plan at version 2. A key that 0.1.0 had removed came back under a new name, under version 3. Each got a second payment.

**Cause.** Version 1 recorded no keys. Versions 2 and 3 each guessed which names could have been a key's, and paid whatever the guess left out. A third case had the same cause: a key moved between two names that are both still listed.

**Fix.** Version 4 doesn't guess. A withdrawal with the id, address and amount of any request of version 1 is left open as `ambiguous`, unless the earlier rules already link the two. Treating it as a retry was the other choice, and would tell a stranger that its payment is confirmed. Under versions 2 and 3, a signer keeps such a batch out of its blocks, and five upgraded signers [overrule the rest](resume-during-an-upgrade.md).

**Tests.** `TestANewNameIsNeitherPaidNorToldPaidWhatARetiredOneWas`, `TestAKeyThatRules1MovedBetweenListedNamesPaysNothingAgain` and `TestNoRetryIsPaidWhileAQuorumWaitsForAnOlderProgram`. The first replaces a test that demanded the second payment.

**Cost.** Only in groups from 0.1.0: a new id takes a search for each old name, a new name's read of a retired name's id says `ambiguous`, and a true stranger with the same three values needs a new id.

**Open.** With fewer than five upgraded, a signer of an earlier release can still order the retry: `TestNoRetryIsPaidWhileOnlyFourAreUpgraded`. A read of an id whose key moved between two listed names says `unknown`, though sending it pays nothing.
