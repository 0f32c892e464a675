# The page said things that were not so

**Found by** an independent tester of the page, in Chromium.

| it showed | cause | now |
|---|---|---|
| "ready, 7 connected" long after the quorum was lost, while text was selected or a link had focus | The script skipped any part in use, and counted that as a refresh. | It changes only the nodes that differ, so nothing needs to be skipped. |
| Tables that jumped back to their left edge on a phone; a header and a form that never changed | Whole blocks were replaced, and only two of them. | The same. |
| A frozen signer as healthy for 12 s | Only a failed fetch showed the notice. | It shows after 4 s, with the age. |
| "That requester has made no request" for a mistyped name | One sentence served both cases. | It says that the policy has no such name, and quotes the name and the id. |
| An old balance as current; no pause once the quorum was lost | Nothing was marked. | Both are shown and marked. |
| "recovering" among four, and a green "ready" beside "4 connected" | Only the phase was shown. | It says when it hears fewer than a quorum. The phase stays, since the order can go around cut links. |
| "Payouts running" with no ledger | It meant only the pause. | "not paused" |
| No wait for the vote, also in `quorate_stage_wait_seconds` | The stage ended when signing could begin, which forecasts allow at once. | It is timed until the commit. |
| Raw errors, bare codes, and two proposals alike | | Sentences, and each proposal's digest |

**A wrong first try** compared elements by `id`. The form has a field of that name, which hides the property, so the form was replaced at each refresh and lost what was typed. The browser's test caught it.

**Tests.** `admin/truth_test.go`, `TestTheVoteStageLastsUntilTheCommit`.
