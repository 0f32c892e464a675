# Cancelling a list of held requests got most of them paid

**Found by** an independent tester. Release 0.7.0 has it too.

**How it showed.** One large request was held for volume, and 200 waited behind it. One call that cancelled all 201 got 173 to 200 of them paid, through the gateway and through `quorate cancel`. The gateway also shuffled a call's approvals, so that later rows took the funds of earlier ones.

**Cause.** The Go client signed a batch for each cancel or review. The first cancel ended the large request's claim, and the plan paid those behind it before their cancels came. Python sends one batch, and was right.

**Fix.** `DecideTogether` sends a list in one batch, and the single calls are lists of one. More cancels than a batch takes are looked up, and go smallest first, with those that are not held last.

| option | verdict |
|---|---|
| One by one, newest first | It needs no new call. But 1,000 cancels across regions would take minutes, and a window that moves on meanwhile pays the oldest. |
| A batch for each requester's reviews | A list in the order of age mixes requesters, and would take a round trip for each row. So a batch may mix them, and a receipt counts only under the name that its id has in that batch. |
| Bumps in the batch too | Not done. Their order changes nothing, and a rush of them answers `undecided`. |

**What a second tester then found.** Long lists first went newest first. But a request's place in line is from when it passed its review, so a large one that came last could be ahead of all: 301 of 1,301 were paid. No answer names the place. Amounts do as well, since a request that others wait behind lacks room that they have. And one item's `key_not_listed` was taken for the whole batch's, which hid a rejection that had counted. The gateway also still parted cancels that had withdrawals between them. It now sends a call's cancels first (`TestReplacingHeldRequestsInOneCallPaysNone`).

**Tests.** `TestCancellingAListOfHeldRequestsPaysNone`, and all of `client/decisions_test.go`.
