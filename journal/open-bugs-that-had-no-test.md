# Open bugs that had no test

**Found by** a reading of the known issues. Several came from the code alone or from one run, and two stood under "only slow" though they stop payments. Each test below is deterministic, and is expected to fail. All but the count of syncs were also seen to pass without their trigger.

| bug | what its test shows |
|---|---|
| A child under a lowered volume limit | Both cases are real: a confirmed payment in the window, and a payment that plan 7 planned. |
| A second `quorate moved` | The era's last epoch must lack just one block, from a signer that hears the fifth word first. In a calm group that is a window of 4 ms. 120 seeds that move most of a group or end eras didn't meet it. |
| New addresses on Bitcoin | A block waits behind the whole range, though it pays an old address. |
| An era's end on a slow disk | The folder alone takes 44 syncs in a row, without those of its index. 30 would fit into 3 s. |
| A payment on old coins | The outage must fall between its template and its signatures, about 10 ms in a calm group. |
| False distances | Two liars took the longest wait from 243 ms to 2.1 s with 40 ms between all signers. The same lie did nothing among four sites. |

**One was no bug.** The manual said that over 1,000 cancels can free a payment to an exempt address. But a held one never waits behind another request, and none waits behind it: `yieldsToOlder` passes over it, and it has a line of its own. A new one can wait, but then it has no record, and its cancel goes first. In 400 random groups with short funds or volume, cancels that went one at a time in the client's order freed nothing. `TestSortedCancelsFreeNoneOfTheirOwnBesideExemptAddresses` keeps twelve such groups, and fails if the order is reversed. The warning is gone.
