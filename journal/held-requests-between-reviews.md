# Held requests were looked at only as an epoch began

**Found by** an independent tester of the core, with no fault.

| how it showed | cause | in 0.5.0 |
|---|---|---|
| A cancel freed the funds, and an idle group left a held request unpaid. | The test for new room came before the epoch's batches. Behind hundreds of other treasuries, its next turn never came. | yes |
| One batch cancelled a held request and sent a new one, which took the volume of another held one. | A cancel zeroed the line's claims, and only the next epoch rebuilt them. | yes |
| The group's resume left a request held for fees. | Only a treasury's own resume had its lines reviewed. | no |

**Fix,** under plan 6. Two rules replace the assumption that an epoch's start is enough.

1. No account rests while a held line is out of date. The same test runs as the epoch ends, so it doesn't matter what made the room. Every resume follows one path.
2. A claim that a review has yet to reach is in doubt, and no longer absent. A new request or an approval first takes the review 16 requests further. If the claim is still in doubt, a request that would be admitted is `undecided`.

**Other options,** judged on paper.

- Finish the review at each cancel. A batch that alternates cancels and requests would read a line of a million for each.
- Leave all requesters undecided during any review. One requester with a long line could then stop the others, by a cancel in each epoch. So the doubt is kept for each requester.

**A wrong guess.** The first fix watched only the lines for volume and own limits, and its test still failed: the second held request was in the line behind older ones.

**Cost.** A requester that has or lately had a held request can be `undecided` for as long as a long review lasts.

**Still open.** The line behind older requests doesn't say whose claim each waits for. So if the last claim goes, and over 16 requests of other requesters are at that line's front, a new request can still slip in before the review arrives. The limits themselves hold. `TestACancelLetsNonePassAHeldRequestThatIsBehindManyOthers` is expected to fail.

**Tests.** The others in `claims_test.go`.
