# Tied clocks left a request `undecided` for a whole window

**Found by** the simulation, in about one seed of 400.

**How it showed.** The request was answered "the group has yet to check the time", and clients tried again until their deadline. Nothing said that it could last a day, or whose clocks to look at.

**Cause.** [Neither verdict is sound](staggered-leaps.md) while some clocks have seen the volume's window pass and too few have not. That had the same answer as a check that is merely under way.

**Fix,** in plan 6. Once the clocks that are ahead have seen the window pass by 10 s, the answer is `short_of_volume`. It records nothing, names both sides, and ends a client's call. The signer first looks once more, half a second later, since liars can tie the clocks until the slower signers' are in. Its health shows `clocks` for a minute.

| option | why not |
|---|---|
| Give that answer for any tie | Right clocks are read at different moments, so a request at the window's edge would fail where a retry pays it. |
| Have health compare the clocks all the time | After an idle spell, the latest readings of right clocks are hours apart. And steady errors do no harm. |

**Cost.** Programs meet one more code that is not final. Clients of 0.5.0 retry it, as they did. The request still can't be paid until the window has passed, or more signers are up.

**The simulation.** Its client now does as it is told: if every open request has that answer, and a clock was wrong, it waits one window. All must then be decided, with no signer brought back. That replaces a remedy that one seed had.

**Tests.** Four expected failures in `clocks_test.go` asked for a verdict, which no sound rule can give. They now ask for this answer. `TestABriefTieLeavesARequestUndecided` and `TestTiedClocksAreNamedInTheAnswerAndInHealth` are new.
