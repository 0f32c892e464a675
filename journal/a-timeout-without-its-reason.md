# Tests that could fail now and then

**A timeout lost its reason.** The scripts' `givesup` and `TestAPauseOutlastsTheCut` demand that a withdrawal which waits out its time names the pause. The client dropped that reason once a resend had gone 2 s without an answer, as one can on a busy machine. The code is still `timeout` then, since the resend may have been admitted, but the message now has the earlier answer. This cause was found by reading: the tests were not seen to fail. `TestAPauseIsNotTheReasonOnceAResendGoesUnanswered` shows it.

**Reads outlived their list.** The race detector failed `TestOtherTreasuriesRequestsHideNoPaidRow`. Pages that were asked for ahead were cancelled but not awaited, and still read the fake while it took payments. The loop now waits for them.
