# A list spoilt a line of waiting requests

**Found by** an independent tester of the core, and again by a reviewer of the design. A treasury was paused with 192 requests waiting. `resume` listed them, and four to seven signers set their sound disks aside.

**Cause.** A read of a sleeping account works on shallow copies of its lines. A peek at a copy took the next page from the array of pages read ahead, and cleared that element to free it. The plan's own line shares the array, and then found the page empty. The line had to rest on the edge of a page.

**Fix.** The array is never written. It is dropped once it is used up, so a line holds up to 15 spent pages a little longer. That also covers a trial's copy. [What the error then cost](who-is-to-blame.md) is a bug of its own.

**Tests.** `TestAPeekAtACopyLeavesTheQueueAlone` peeks at copies at every position, and fails without the fix. `TestAllFeaturesAtOnce` compares a signer that is read with one that is not.
