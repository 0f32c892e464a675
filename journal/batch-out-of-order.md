# A batch was judged out of order

**Found by** an independent tester of recorded histories.

**How it showed.** A treasury had 1,100,000 satoshis on the ledger, of which the group had yet to see 500,000. Of a batch for 1,000,000 and 400,000, the second was admitted, and the first refused for good. Under `if_short = "retry"`, a first item lost its volume in the same way.

**Cause.** An item that awaited its second look let those behind it go first.

**Fix.** Under plan 6, the batch's later new requests in that treasury wait for the second look too. One that waits only because clocks disagree holds up none, since that can last a whole window.

**Cost.** While the ledger is out of reach, an unfunded item leaves those behind it `undecided`. They could not have been paid then anyway.

**Test.** `TestABatchIsJudgedInOrderThoughAnItemNeedsASecondLook`.
