# Three wrong clocks among the first five

**The problem.** The manual said that dates are right while most running signers' clocks are. But a request or an entry is dated once five signers are heard, and three of those may be wrong though four of seven are right. A review pointed that out.

A test showed that only slow clocks did it at once. Three fast ones already [begin a check](three-fast-clocks.md), which waits for the others. Three slow ones, beside two readings from before an idle spell, look like a majority that agrees. So with all seven running, the order of their blocks decided the date.

## No protocol ends it

Take two times, T and a much earlier S. Signers 1 to 3 read S, signers 4 and 5 read T, and nothing comes from 6 and 7.

| history | true time | signers 6 and 7 | right clocks |
|---|---|---|---|
| A | S | are dead | three of the five that run |
| B | T | read T, and their messages are late | four of seven |

1. In A, five honest signers run, so promise 5 makes them apply the entry and date it, after some finite wait.
2. Most running clocks are right in A, so that date is S.
3. Messages can be late by any time. Let those of 6 and 7 in B be later than that wait.
4. Until then the five see the same in both histories, so they give the date S in B too, where it is wrong.

The same holds with S later than T. A date can't be mended afterwards, since a statement for its period may have been printed as final. So any rule must assume that a running signer is heard within some bound. What can be chosen is the bound, and for slow clocks it was zero.

## Options

| option | verdict |
|---|---|
| Only state the assumption | A healthy group would still misdate by a race. |
| Wait for all seven at every date | Reasoned only. One dead signer would slow every deposit. |
| Check when one clock is ahead | Reasoned only. It gains nothing: five of seven include two of any four right ones. |
| **Begin the existing check when two clocks are ahead, in place of three** | Built, in plan 7. It ends when all have voted, or after 8 epochs, which is twice what a vote takes. |
| The same, with 64 epochs | Reasoned only. Two fast clocks and a death would then meet the known stall of about 10 s on slow links. The long wait stays for three clocks that are ahead, since a date in the future misdates all that follows it. |

**Cost.** While two clocks are over a minute fast, an entry waits for one more vote each minute. Two liars can cause such a wait, of up to 8 epochs, again and again.

**Tests.** `TestThreeWrongClocksAmongTheFirstFiveMisdateNothing` fails without the rule. `TestTwoFastClocksAndTwoDeathsDelayADateOnlyBriefly` is history A. History B is `TestThreeWrongClocksMisdateOnlyIfTwoRightOnesComeAfterTheWait`, which pins the exact line: the two may miss 8 epochs behind slow clocks, and 63 behind fast ones.

## An attempt to break the proof

A second engineer tried three ways.

| attack | result |
|---|---|
| Blocks carry uptimes too, which the proof leaves out. In the test, the three slow hosts' uptimes show that an hour has passed. | That staging could indeed be told from A. But let all five reboot in the idle spell, in both histories: their uptimes then say nothing, and the proof stands. A rule for the one staging would be another detector, and end no class. |
| Go by the later time whenever two members' uptimes show it. | Two liars could then date the books in the future while 6 and 7 are late, and a date in the future misdates all that follows. |
| Promise 5 demands payments, and not dates. Record the request at once, and date it only when four clocks agree. | This is the proof's hidden premise: a record has its date from the start. Without it, three wrong clocks of seven would misdate nothing. But in history A the date never comes, so lists and statements by period would wait until an operator mends a clock, and every answer with `received_at` would need a form without it. Four wrong clocks would still misdate. Reasoned only, and not built. |

So the proof holds for a service whose records are dated as they are made. The protocol's page now says so.
