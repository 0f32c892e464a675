# Two thousand seeds with wallets and screening

Seeds 84,976,000 to 84,976,999 and 7,310,975,000 to 7,310,975,999 ran just before f38a0205. All screen deposits, and the first thousand also change seats and wallets. Four failed, and none showed a loss or a second payment.

| seed | showed as | what is known |
|---|---|---|
| 84976816 | A panic in the simulation's own check of a pause | It read the plan of a signer that had no state at that moment. The check now passes over such a signer. |
| 7310975233 | `short_of_volume`, where the check saw room | The window really held 1,993,599 of 2,000,000. This group of three needs its liar, whose clock had stopped, and the check assumes that a window ends on time. That cause is inferred. The check is unchanged. |
| 7310975058 | A request that lacks funds was `undecided` for 6 s | A group of four with a liar, on hops of 40 ms. The ledger was nine entries ahead. Not traced further, and it is listed. |
| 7310975706 | The group was still busy after five million events | Not traced. Earlier seeds ended so when a liar kept an idle group running rounds. |

The last three were [traced later](seeds-that-change-members.md#three-seeds-from-before), and the first two guesses were wrong.
