# Python turned new calls away just after an outage

Found by an independent tester of the clients. After 50 s without a quorum, 467 calls with a timeout of 60 s got `overloaded`, though no admitted call took over 10.6 s more.

**Cause.** The age of the oldest queued call stood for a new call's wait. After an outage that age is the outage. [The earlier fix](false-overloaded.md) took outages out of the time of a batch, and missed this twin.

**Fix.** The age counts from the outage's end. The test is `test_an_outage_is_not_taken_for_the_wait_in_the_queue`. Go goes by a rate, and was right.
