# Fan-outs took a treasury past its volume limit

**Found by** an independent tester of the plan, on real processes, with no fault and no change of policy: 82,452 satoshis too many left under a limit of 335 million. 0.3.0 stayed under it.

**Cause.** [Our own mend](lowered-limit-crawl.md) for a backlog over a lowered limit. It took negative headroom to mean that the limit had been lowered, and then let every fan-out pass. But the exposure is a bound that rounds by shelf and jumps at 128 coins, so it can rise by itself. Each unchecked fan-out then kept the headroom negative.

**Fix.** Fan-outs go unchecked only while the backlog's amounts alone exceed the room. That can't happen to a backlog that was admitted under the limit in force.

The tester proposed storing that the limit had been lowered. That is exact, but is new state, with its own rules for when it ends.

**Test.** `TestFanOutsKeepToAVolumeLimitThatWasNeverLowered` fails by the same 82,452 without the fix. My first version of it failed with the fix too, since it ran under version 1, which counts no fees. The tester's script now ends 98,006 under the limit.

**Cost.** If a limit is lowered to just above the backlog's amounts, within about 1,100 satoshis for each request, payments on few coins go one at a time until their fees have used up that gap.
