# Requests behind held ones

Two expected failures concerned the line of requests that wait behind one which is held for volume.

## A new request passed them after a cancel

The next in line gets its claim to the volume only when it is looked at, and a cancel's own epoch looks at 16. A probe mended that for the policy's limit. Two more forms turned up while I wrote its test:

- **A requester's own limit.** My first staging passed without any fix, since a claim under the policy's limit stops every new request anyway. The real case needs two requesters to cancel in one epoch. The line of claimants is then empty, and forgets whose claims are in doubt.
- **An approval.** A request that passed its review in that moment took the volume just as a new one did.

| option | verdict |
|---|---|
| Look at the whole line at once | A cancel would cost up to a million reads. |
| Count each requester's requests in the line | Exact, but it is new state that plan 6 has not kept. |
| **While the line has unseen requests, a limit with no known claim admits nothing** | Built. |

**Cost.** Behind a line of over 16, a requester with a limit of its own can get `undecided` because of another's cancel, for one epoch in each 4,096 of the line. Plan 6 spared it, and `TestALongReviewDropsNoRequestersClaimAndDelaysNoneWithoutALimit` now demands that only for requesters with no limit. One that cancels in every epoch, ahead of the others' blocks, can prolong that.

## A stricter policy released them unseen

Removing a key, or lowering a limit, stops the request in front, and those behind are paid. Counting them in the vote had been tried before, and let traffic void the removal of a stolen key.

| option | verdict |
|---|---|
| Enact the policy on trial, and see who moves | Exact, but a read would run the plan outside an epoch. |
| List all of that line for every policy | Adding a reader would ask for consent. |
| **List those that wait for a request which the policy stops, or whose terms it changes** | Built. It may list one that stays held, and says "may". |

Consent is a flag with no number, `--release-behind`, so that traffic can't make the command fail either. The list is given only under plan 7, since a client needs equal answers from a half-upgraded group.
