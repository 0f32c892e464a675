# A held request's claim on the volume went stale

**Found by** an independent tester of the plan, on real processes. Of three held requests, the largest got the [claim](starved-held-request.md). Releasing the smallest left too little funds for it, so nobody had one, and new requests starved the third.

**Cause.** The claim was a second stored figure, and nothing renewed it.

**Fix.** It is gone. If any held request needs only time, the smallest does. While that one doesn't fit, no new request does either, and when it fits, all are reviewed.

A reader had also suspected that a claim could refuse a request which the dry run allows. That didn't repeat: both use one function, and `admissible` is 0 while there is a claim. A deposit between the two can still give a held request its claim, or release it.

**Test.** `TestAHeldRequestThatLacksFundsTakesNoOthersClaim`, which checks `admissible` too. There is no cost.
