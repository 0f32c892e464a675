# The Python client gave every busy treasury a lane

**Found by** reading, after the same design had [collapsed the rate](four-sites-on-separate-machines.md#a-collapse-under-lasting-overload) in Go.

**Cause.** Each lane keeps offering its batches to signers that are full, and nothing bounded their number.

**Fix.** As in Go, there are at most 16. One with nothing to acknowledge is given to another treasury, and the rest join the backlog. No overload was measured with the Python client, before or after.

**Test.** `test_lanes.py`.
