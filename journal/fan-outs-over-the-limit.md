# Fan-outs took a treasury past its volume limit

**Found by** an independent tester of the plan, on real processes, with no fault and no change of policy: 82,452 satoshis too many left under a limit of 335 million. 0.3.0 stayed under it.

**Cause.** [Our own mend](lowered-limit-crawl.md) for a backlog over a lowered limit. It took negative headroom to mean that the limit had been lowered, and then let every fan-out pass. But the exposure is a bound that rounds by shelf and jumps at 128 coins, so it can rise by itself. Each unchecked fan-out then kept the headroom negative.

**First try (b064bc9).** Fan-outs went unchecked only while the backlog's amounts alone exceeded the room. I chose that over the tester's proposal, to store that the limit had been lowered, since it needed no new state. I knew that a limit just above the amounts would crawl, and thought it rare. The next tester set one: 200 payments took 59 s, against 1.0 s.

**Fix.** The treasury now stores one bit. A change of the rules sets it if it leaves less room, and too little for the backlog. It is cleared once the backlog fits, before anything can join that. The test of the amounts stays, for a limit that was lowered under an earlier version.

**Test.** `TestFanOutsKeepToAVolumeLimitThatWasNeverLowered` fails by the same 82,452 without the fix. My first version of it failed with the fix too, since it ran under version 1, which counts no fees. The tester's script now ends under the limit. `TestABacklogIsPaidAsQuicklyWhereverALimitIsSet` fails on the first try, and the second script takes 0.9 s.

**Cost.** One more byte in version 4's head page, while the bit is set.
