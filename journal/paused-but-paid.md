# A call said `paused` of a request that was paid

**Found by** an independent tester of the clients. A withdrawal waited out a pause, was sent again after the resume, and was confirmed. The answers were lost, and Go's `Withdraw` and the command line ended with `paused`, which means that nothing is recorded.

**Cause.** A call kept the reason for its last postponement until it was acknowledged. `undecided` did the same, and so did Python, in the error and in the results.

**Fix.** Both clients note when a call is sent again. While that resend is unanswered, the message says that the outcome is unknown, and after 2 s the reason is dropped. Go also drops it once other postponed calls have got through.

**Rejected on paper.** Dropping the reason at each resend. In a lasting pause, every call whose deadline fell within a resend would say `timeout`.

**What can't be known.** For those 2 s, a slow `paused` and a lost acknowledgement look alike. The code is then still `paused`, which was never final. docs/api.md says so.

**Cost.** A paused group that takes over 2 s to answer may give `timeout`.

**Tests.** `client/postpone_test.go`, and Python's `tests/test_postponed.py`.
