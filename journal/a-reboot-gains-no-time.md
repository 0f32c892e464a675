# A reboot gains no time

**The problem.** Plan 6 [timed waits by uptime](steady-clocks.md), and by the wall clock across a reboot. Two wrong answers were left, and both had been narrowed once already, by taking later steps of the wall clock off a list of 64 reboots.

| hosts | result | how it was known |
|---|---|---|
| Three boot fast, and two signers were away as a review began. | An hour's review ended at once. | An expected failure |
| Three boot slow after a window has passed. | A request within the limit was refused for good. | A probe of the plan. The known issue had called it a stall. |

**Cause.** Hosts that were off for a day send the same blocks as hosts that came back a day fast. So any rule that credits a reboot is wrong in one of those histories.

## Options

| option | verdict |
|---|---|
| Credit a reboot as far as the group's time has moved too | Reasoned only. Five fast hosts still pass, and it needs a third deadline for each member. |
| Credit the new boot's uptime | Reasoned only. A signer that moves to another host brings that host's months. |
| **Credit nothing, and let the member back no refusal for an amount from before** | Built. A steady clock is then a lower bound on true time, and an upper bound only since the last reboot. |

With that alone, a reboot loses all the time since the member's last block, and an idle group makes none. So while a wait is open, each member has its clocks read once a minute.

| which groups make those blocks | verdict |
|---|---|
| All | The least code, but every idle group would write to its disks and buckets for ever. |
| Those with an entry in the list of deadlines, with each volume window added to it | That list is one page, which each epoch would rewrite for all limited treasuries. |
| **Those with a deadline, or before the end of the latest window** | Built. The latter is one number for each member. The upgrade wakes each treasury once, 256 in an epoch, to find it. |

## What I had missed

- **Slices merge.** A new amount joins the newest slice of the window if their times are alike, and the slice then starts anew. Hosts that come back with the time at which they stopped make a slice of any age look new, and it then backed a refusal again. A rebooted member now counts as having seen the slice age (`TestANewAmountMakesNoneFromBeforeARebootBackARefusal`). My first version of that test passed without the fix, since its two amounts fell on either side of a slice's edge.
- **The upgrade.** Plan 7 no longer takes a mended clock's error off. So a fast boot under plan 6 would have stayed for good. The switch takes back all that reboots gained in the waits that are open.
- **The answer's words.** With all seven rebooted, "the clocks disagree" named nobody on one side, and raised an alarm in health. That case has its own message, and no alarm.

**Cost.** If three hosts reboot in a wait, it grows by their downtime and up to a minute each time. After a night off, the day's volume comes back a night later. A request beyond the limit gets `short_of_volume` while no three signers have run since the amounts in its way. An idle group with an open wait runs a few rounds a minute.

**Tests.** `reboots_test.go` has the cases and the switch from plan 6. The two random tests of clocks now set them during reboots too, and allow no early end and no false refusal. The simulation allowed a wait to be short by all that clocks were set by, in the third of its seeds with reboots, and now allows nothing. With the rule off, ten of these tests fail.

**What remains.** A virtual machine whose uptime stops while it is frozen looks like one that ran. Three such can back a refusal after the window.
