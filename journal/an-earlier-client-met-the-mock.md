# An earlier client met a test's mock

**Found by** CI, where Python's `test_settled_requests_have_receipts_after_a_restart` said that a stream had been allowed a receipt made on demand.

**Cause.** The test was wrong. It left its first client open through the restart. That client keeps its stream for ten seconds after its last call, and tries the signers again every quarter of a second. The mock replaces the transport of every client. So the first stream that it saw could be the idle client's, which rightly passes over a request that it doesn't await. With that client's rest stretched into the mock's time, the test failed in both of two runs.

**Fix.** The test closes its first client before the restart. With the same stretched rest it then passed in both of two runs. Its assertions are unchanged.
