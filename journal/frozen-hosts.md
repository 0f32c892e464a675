# A frozen host backs no refusal

This rule was replaced: see [No refusal rests on a clock](no-refusal-rests-on-a-clock.md).

**The problem.** Windows go by uptime, which stands still in a frozen virtual machine. Three such hosts backed a final `volume_limit` after the window had passed. [A reboot gains no time](a-reboot-gains-no-time.md) had left that as a limit, and a review pointed out that it is a wrong answer. A test of the plan showed it with a freeze of 90 minutes in an hour's window.

**The rule,** in plan 7. A member backs a refusal only while the window is open by its uptime plus every step ahead of its wall clock. The steps end no wait. They go into the list that holds its reboots, as time that it may have missed, so nothing new is stored.

| option | verdict |
|---|---|
| Treat each step as a reboot | Reasoned only. One line, but a nightly snapshot of 30 s on each host would end all refusals under a daily limit. |
| Compare the wall clock with its reading at the start | Reasoned only. A fast clock that is mended would hide a freeze, and each slice would need a second set of clocks. |
| **Add up the steps ahead** | Built. A freeze costs refusals only its own length. A full list passes its oldest step on to the next, so 200 short freezes add up too. |
| Demand four or five backers in place of three | Reasoned only. It would also bear three hosts whose clocks both stop. But two liars among the first five voters, or two reboots with two signers down, would then turn every refusal into `short_of_volume`. And it only moves the line: five such hosts look like a window that is open. |

**Cost.** A clock that is set ahead looks like a freeze. If that leaves fewer than three backers, a request beyond the limit gets `short_of_volume` in place of a refusal, for the last part of the window that the steps cover. Eight tests of clocks demanded a refusal after such steps. They now demand that answer, or bound it by the steps. Clocks that are set back cost nothing.

**What remains.** A host whose wall clock stood still too, and has not been stepped since, looks like one that ran. Three such still back a false refusal (`TestHostsWhoseClocksBothStoodStillBackNoRefusalAfterTheWindow`). So do freezes of under five seconds, by their sum, since the two clocks aren't read at once and so small a step isn't counted.

**Tests.** `freezes_test.go`. Its other four tests fail without the rule.

## A failing seed that was the check's fault

Seed 194 of the simulation ended with a request that was still told that hosts had rebooted. The suspicion was that reboots kept a window open for too long. In fact a vote had brought a limit with a window of a minute, and the client that was told to outwait it waited for the charter's window, which was zero. With the window that is in force, the first try after it is paid.

## Not in the fault model

The three hosts were first written into the protocol's assumptions. A second reader took that out again: the proof covers five such hosts, and three can be borne at a price. So it stands as an open wrong answer. One rule would end it whole, as for funds on Bitcoin: never make a refusal for volume final. That changes what every back end sees at a limit, and was not tried.
