# A few cut links made rounds 80 times longer

**Found by** an independent tester of the clients' record. Two signers lost some links, while five stayed fully linked on loopback. Rounds climbed from 4 to 333 ms, a pause took over 3 s, and the state could outlast the repair.

**Cause.** A trace of each proposal on real processes showed two pairs of signers that made only every other round, in turn. So each round had just five blocks. Everyone lingered for the other two, though their authors had skipped the round, and had already sent their next block. A pair lingered through the whole next round, and so skipped that in turn. Each block that it did make was early, so it kept counting as timely.

A peer's linger is part of a signer's time to a quorum, and the linger is that time: two and a half times it while blocks are relayed. With a wait in vain in every round, the two drove each other up to the cap. The cuts only supply the factor.

**Fix.** A signer doesn't linger for a peer that has a block in the next round. Nor does it linger at all once three have. They support no block that it lacks, so none of those can be certified. Only the time of a signer's own block changes, which is free. Signers of 0.5.0 still linger in vain.

| simulated links of 1 ms, 20 patterns of cuts; 6 ms without cuts | longest mean round over 2 s |
|---|---|
| before | 333 ms; two patterns ran away, and stayed so after the repair |
| no linger for a peer that has gone on | 11 ms |
| and none once three have | 10 ms |

The first rule mends this. The second stays because it limits the feedback, whatever else makes a linger vain: at most two signers wait for it.

On real processes the tester's nine cuts now give rounds of 3 to 9 ms. The same machine gave 300 ms before.

**A wrong guess.** I first took it for a matter of cuts alone, and 24 patterns in the simulation showed nothing. It takes a stumble to make the pairs skip, which real machines supply.

| not built | why |
|---|---|
| Drop the factor | Far groups need it: see [cut links](cut-links.md). |
| Rest the linger on the least recent wait | In the trace that too reached 234 ms, at the signers that skipped. |

**Cost.** None was seen. On links of 40 ms the four fixed patterns of cuts have a p99 of 565 to 650 ms.

**Tests.** `TestTwoSignersWithFewLinksDoNotLengthenTheRounds` and `TestNobodyLingersForABlockThatCannotCount`.
