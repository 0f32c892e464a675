# One long rejection stopped every later event

**Found by** two testers. Operators rejected a request with reasons of the documented length, and an approver rejected 600 with a reason full of commas.

**How it showed.** No gateway or Go program got past the refusal, so no later deposit was credited. Health said 200. With the commas, `list`, `audit` and `succession export` timed out. A reason can never be changed, so both lasted for ever.

**Cause.** The clients' limits were chosen before rejections existed: 4 KiB for an event, 8 MiB for an answer, and 262,144 commas, also those inside strings. Signers sent each reason twice, the second time quoted again in the error's message. By arithmetic, one operator's pending cancels could have made the rules unreadable in the same way.

**Fix.** See [the decision](largest-answers.md). A gateway whose stream brings nothing for 10 s now says so in its health.

**Tests.** `test/largest`, Python's `test_largest.py`, `TestEarlierClientsGetPastTheLongestRejection` and `TestAStreamThatMakesNoProgressShowsInHealth`.
