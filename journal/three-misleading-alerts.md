# Two alerts stayed silent, and one fired falsely

**Found by** an independent tester of the runbooks, with a real Prometheus.

| alert | cause | fix |
|---|---|---|
| One more failure would stop the group | It counted links, so it missed peers that had halted or lost their ledger. | Peers already tell of their troubles. `quorate_peer_can_sign` shows that, and is compared with the threshold. |
| A disk is going bad | Only the state's segments were counted, and not a salvaged log or index. | The signer gives the time of its last salvage, skipped batch or damaged disk set aside. A counter would not do: most are found at a start, and Prometheus sees no rise from 1 to 1. |
| The ledger confirms nothing | It took one payment under way, after five quiet minutes, for five minutes of waiting. | Payments must have been under way throughout. `min_over_time` alone would still fire while the series is younger than the window. |

**Cost.** Three more metrics. Operators must copy the expressions again.

**Tests.** `admin/alerts_test.go` has promtool judge the manual's own expressions.
