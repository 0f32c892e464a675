# A request that only awaited the window lost its funds, and a closed group never handed over

**Found by** an independent tester of the plan, on real processes, and in another form by an independent reader of the tests.

**How it showed.** A held request was listed again, and its status said that it would be paid once the volume limit had room. Meanwhile the fan-outs of 300 others spent 190,000 satoshis that it needed. It was never paid. In a closed group the handover waited for it, while its status said "never paid unless the operators list its key again", which they had done. A rise in fees does the same.

**Cause.** Such a request had a claim on the volume, and none on the funds. And the closed group's sentence was written for the time before the resume. After it that was false: a fall in fees or a deposit still paid the request, so a requester who believed it could pay twice.

**Fix.** Fan-outs leave the funds of the smallest held request that needs only time. After the resume, the status says that the group may yet pay it, and what decides that.

**Not chosen.** Giving the request up as soon as the funds fall short, which would end the wait. A passing rise in fees would then cost an acknowledged request for good. The handover waits, and the operators choose: a deposit, or a pause and a resume.

## Three more, from a tester of that fix

| case | cause | fix |
|---|---|---|
| Of two held requests, one was given up | b064bc9 protected only the smallest | A review stores the sum of all that need only time |
| One never fitted the limit again | Fan-outs split its coin, and the fees of its inputs passed the limit | A review stores the largest too, and a fan-out must leave it room to spend every piece |
| A closed group gave one up, with funds of 25 times what it owed | While the limit held the fee rate down, the funds counted as nothing | They are counted at the wanted rate |

## And three from a tester of those

| case | cause | fix |
|---|---|---|
| A closed group gave one up in a passing rise of fees, though its status said that a resume would decide | Any review outside a pause gave up what didn't fit, even one that a higher limit had started | Only the review after a resume does |
| One got its funds from a deposit, and fan-outs spent them | The sum was that of the last review, and a deposit starts none | The smallest is always protected |
| Two that couldn't both be paid stopped every fan-out: 66 s, against 1.6 s | The sum had all that the funds covered one by one | It has those that they cover together |

The last two were caused by the fix before. Each round of mends here has had a tester find more, in cases that are ever narrower. Of several requests that a deposit has made payable, only the smallest is protected until the next review: `TestFanOutsLeaveSeveralHeldRequestsTheFundsThatADepositBrought` is expected to fail.

## Tests and cost

**Tests.** `TestFanOutsLeaveAHeldRequestTheFundsThatADepositBrought`, `TestHeldRequestsThatCannotAllBePaidDoNotStopFanOuts`, `TestFanOutsLeaveTheFundsOfHeldRequestsThatOnlyAwaitTheWindow`, `TestFanOutsDoNotSplitAHeldRequestsCoinUntilItsFeesPassTheLimit`, `TestAHeldRequestDoesNotLackFundsBecauseTheLimitHoldsTheRateDown` and `TestAClosedGroupDoesNotCallAHeldRequestLostWhileItMayPayIt` fail without their fixes. All seven scripts pass.

In a tester's random closed groups with tight limits, the handover waited in 11 of 7,400 after the first fix, and in 1 of 7,500 now. That one's held request was within 0.2% of the limit, and I didn't trace it.

**Cost.** A backlog on few coins gets fewer fan-outs beside such requests, or none, and is then paid one at a time.
