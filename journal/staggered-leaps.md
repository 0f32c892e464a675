# Clocks that leap one after another

**Found by** the simulation. Requests stayed `undecided` for volume until the 30 s were over. It is [the tie between clocks](own-clocks.md#the-seed), and **is not mended**.

The window was a minute. A scratch copy printed how many seconds each voter had seen pass since the oldest amount in the way:

| seed | group | seen | |
|---|---|---|---|
| 9300054 | 5-of-7, two down | 188, 48, 32, 836, 8,936 | Every clock was moved, most of them many times. |
| 9400088 | 2-of-3, all up | 6,731, 49, 628 | Two leapt, 10 s apart. |
| 9400221 | 2-of-3, all up | 101, 3,210, 55 | Two leapt, within a second. |
| 9400900 | 5-of-7, two liars whose clocks did not count | 44, 138, 7,476, 25,533, 49 | One leapt, and two were set back by hours and then mended, which is a leap too. |

Admitting takes a quorum that has seen the window pass, and refusing takes one more than the liars that has not. So a tie needs fewer voters than a quorum plus the liars. For 5-of-7 that is five or six. For 2-of-3 (quorum 3, one liar) and 3-of-5 (4 and two) it is everyone, which the README didn't say.

## The attempt

`experiments/open/discount-leaps.patch` stores a sample of all clocks. Once its epoch is committed, what a member had seen beyond the third-lowest voter is noted as a leap. Leaps are taken off only for refusals, so the window opens by the same test as before. Plans 1 to 3 don't reach it.

It passed the treasury's tests of the time, and 7 of 15 such seeds:

| | seeds |
|---|---|
| pass | 9101650, 9104576, 9106298, 9400088, 9400221, 9700224, 9701159 |
| still fail | 9103456, 9104734, 9105293, 9107294, 9300054, 9400900, 9700042, 9700993 |

It can't see leaps with no voted epoch between them. I didn't trace the eight under the patch, or sweep fresh seeds with it, because it refuses wrongly.

## Why no such rule is sound

Five signers are up, and two histories give the same blocks:

| | first | then | members 3 and 4 | the window |
|---|---|---|---|---|
| A | Clocks 0 and 1 leap by an hour. | Clock 2 leaps. | are right | has not passed |
| B | An hour passes in an idle spell, and clock 2 loses it. | Clock 2 is mended. | lie, or lost it too | has passed |

A request now comes. Whatever refuses it in A refuses it in B, for good, though the limit allows it and only two clocks are wrong. Today a false refusal takes three that are wrong when it is made. Admitting it in B admits it in A, on three clocks. If all three leaps are apart, B has clocks 1 and 2 mended in turn. So `undecided` is the only answer that is right in both, and the earlier sketch was wrong to say that it touches only requests beyond the limit.

**Tests.** `TestAClockThatWasMendedBacksNoRefusal` plays B, and fails with the patch. `TestTwoClocksOfThreeThatLeapLeaveNoRequestUndecided` is expected to fail, and `TestTheTieAmongThreeClocksEnds` shows the ways out.

**How often.** Without the patch, 4 of 1,500 fresh seeds from 9,700,000 failed, and each in this tie: 9700042, 9700224, 9700993 and 9701159.
