# Two more faults of requests that are held for fees

**Found by** an independent tester of recorded histories, by reading. Both fixes are in plan 6.

| how it showed | cause | fix | test |
|---|---|---|---|
| A request that was approved in a spike stayed held after it. | The backlog had kept the treasury at its old rate. Only a change of that rate had the line looked at again. | While the rate is held down, the request waits with those that lack funds or volume, and says so. | `TestARequestIsReleasedOnceASpikeOfFeesIsOver` |
| A policy that set `share_wait` to 0 released a request without saying so. | With no wait, the plan may count on the exact coins. | Such a policy counts those requests among its releases. | `TestAPolicyThatEndsTheWaitToShareSaysWhatItReleases` |
