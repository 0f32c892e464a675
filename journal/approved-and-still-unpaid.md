# Approved, and still unpaid

A review ends by judging the request as a held one. Holds were built for the hours after a theft. Reviews made them routine, and staging that on real signers showed these faults.

| seen | cause | now |
|---|---|---|
| With a window of 3 s, an approved request was unpaid after 12 s. | An idle group's time stands still, so no volume came free. | The treasury's alarm also rings when the oldest amount leaves a window that a held request waits for. |
| 9,000 satoshis twice a second kept an approved 90,000 from a requester's limit of 100,000 in 3 s. | Only the policy's limit kept room for a held request. | The line keeps each requester's smallest amount, and new requests must leave room for it. |
| A request above the whole limit "will be paid once there is room". | One wording served every lack. | It says that the limit must be raised. It keeps no room and sets no alarm. |
| Operators voted to "use up" an unknown id in a closed group, and the last was told that its vote did not count. | The preview didn't ask whether the id could be barred. | The preview fails, before the first vote. |
| `approve --dry-run` passed another address and amount. | It ignored those flags. | It is a conflict. |
| A circle of retired treasuries was opened further on. The vote to sweep on said "In force", and the money stayed. | A vote for the same address counted as done. | It takes effect, and starts the count of hops afresh. |

An alarm is never left in the past, since members watch only the first. Volume expires by each member's own clock, which can be later than the group's time says. The alarm then moves on by 5 s.

To refuse a request above the whole limit at once would be simpler. But it would use up the id of a payment for which the operators may well raise the limit.

## A stream of reviewed requests

That was not enough. Among held requests the smallest goes first, and one that passed its review counted as held. So where every request has a delay, three small ones in a window kept a large one from either limit. Such a request now waits in one more line, `forOlder`, while another has a claim to its volume, and is judged when that one leaves. A large request thus delays later ones, by about a window. Oldest first for all held requests would also have changed releases after a theft, which have no stream to fear.

## What held

382 withdrawals each raced an approval and a cancel for 50 s, in a group of seven that was upgraded from 0.4.0, while signers were killed and restarted. The ledger paid the 81 that were `too_late` once each, and none of the 301 that were refused.

## Merging against fan-outs

With `max_coins = 1`, each burst of 300 payments split the funds into over 300 coins, which were then merged again. A burst cost 268,000 satoshis or more in fees, of which the payments' own were 167,000. So `max_coins` should be above twice the largest burst.
