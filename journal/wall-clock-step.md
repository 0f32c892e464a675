# A step of the wall clock could stop an idle signer's timers

**Found by** an independent tester of the order, by reading. It was not shown on a real signer, since that takes setting the machine's clock.

**Cause.** Three alarms were aligned with `Time.Truncate`, which drops the monotonic reading. The signer's loop compares each new alarm with the one that is set. After a forward step none seemed earlier, so pace and deadlines waited up to 15 s.

**Fix.** `onSecond` subtracts the fraction instead. **Test.** `TestIdleAlarmsKeepTheMonotonicClock`. **Cost.** None.
