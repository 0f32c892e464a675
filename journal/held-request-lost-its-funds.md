# A request that only awaited the window lost its funds, and a closed group never handed over

**Found by** an independent tester of the plan, on real processes, and in another form by an independent reader of the tests.

**How it showed.** A held request was listed again, and its status said that it would be paid once the volume limit had room. Meanwhile the fan-outs of 300 others spent 190,000 satoshis that it needed. It was never paid. In a closed group the handover waited for it, while its status said "never paid unless the operators list its key again", which they had done. A rise in fees does the same.

**Cause.** Such a request had a claim on the volume, and none on the funds. And the closed group's sentence was written for the time before the resume. After it that was false: a fall in fees or a deposit still paid the request, so a requester who believed it could pay twice.

**Fix.** Fan-outs leave the funds of the smallest held request that needs only time. After the resume, the status says that the group may yet pay it, and what decides that.

**Not chosen.** Giving the request up as soon as the funds fall short, which would end the wait. A passing rise in fees would then cost an acknowledged request for good. The handover waits, and the operators choose: a deposit, or a pause and a resume.

**Tests.** `TestFanOutsLeaveTheFundsOfAHeldRequestThatOnlyAwaitsTheWindow` and `TestAClosedGroupDoesNotCallAHeldRequestLostWhileItMayPayIt` fail without their fixes. The tester's script passes.

**Cost.** The backlog beside such a request gets fewer fan-outs. Only the smallest is protected, as with the volume: a larger one can still come to wait for a deposit.
