# An approver's card made her a requester

**Found by** a tester who set a group up from the manual.

**How it showed.** `keygen requester` told an approver to send her card to whoever assembles the charter. The charter then listed her as a requester too, and she paid herself the most that needs no review.

**Cause.** `Assemble` added every requester's card, without a look at the policy's approvers.

**Fix.** It refuses a card with an approver's key, under any name, unless the policy itself lists that key as a requester. `keygen` says what a card does.

**Test.** `TestAnApproversCardMakesNoRequester`.
