# Of one id twice in a batch, the second was paid

**Found by** an independent tester of the plan. The first entry lacked funds and got `conflict`. The second was paid.

**Cause.** The first was left `undecided`, which records nothing, so the second looked new.

**Fix.** Under version 4, an id that a batch leaves open stays open for the rest of that batch, whatever the reason. The second look then decides the first entry first.

**Test.** `TestOfOneIDTwiceInABatchTheFirstStands`. It costs nothing.
