# The Go client refused late through a stall

**Found by** `TestRefusalsStayQuickThroughAStallInAnOverload`, whose bound had been [loosened](overload.md#slow-refusals) from 2% to 5%. It is 2% again.

**Cause.** We had blamed the blind start, and the refusal at a call's turn. A trace of the estimate showed something else. Several batches were answered together, and for a moment the group seemed to take 2,000 calls in 660 ms, not 1,000. The client let in 6,800 calls where 5,000 fit. Those were the ones that the stall then made late.

**Fix.** A new call goes by the slowest rate of the last second or two. A call at its turn still goes by the present rate, since refusing it then helps less.

In 40 runs of the test, no call ended badly in 37, and 36, 94 and 500 did in the others, beside about 53,000 refused at once. The bound is about 1,050, and 160 further runs passed. The two failing runs that we traced had 1,150 and 1,543.

**Cost.** For a second or two after a slow spell, the queue is shorter than it could be. The group doesn't run dry, since nothing is refused unless it has plenty. The test confirms about 15,200 calls, not 16,000, because fewer are queued when its load ends.

The blind start on real signers was not measured again.
