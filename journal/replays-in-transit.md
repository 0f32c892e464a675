# One liar kept full batches out of a distant group

**Problem.** Signers count [the requests in transit](beside-a-flood.md#the-overshoot), and a liar can fill its blocks with a requester's old batch. A large batch was to go anyway after 128 blocks. But a call lasts 5 s, and the count began again with each call. In the simulation, a batch of 1,000 took 4 s over links of 10 ms. Over links of 40 or 60 ms it was still unknown after four calls and 22 s.

**Fix.** It now goes after one second, however many blocks that is. That is about what 128 blocks took in a near group.

| other cure, on paper | why not |
|---|---|
| Count each batch once | The liar has the requester's whole history to choose from. |
| Leave out the two signers that carry the most | One honest signer may take all the room in its turn. |
| Look up the ids of each block as it comes | That repeats the plan's work for every request. |

That still held a requester to about one large batch a second, until [ids were sampled](sampling-repeats.md).

**Test.** `TestALiarThatRepeatsAnOldBatchKeepsNoFullBatchOut`.
