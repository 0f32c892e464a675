# In an overload, the Go client's oldest batch lost its place

**Found by** `TestRefusalsStayQuickThroughAStallInAnOverload`, which failed 13 runs of 540. We had [taken it for mended](late-refusals.md) after 200 runs. The test is unchanged.

**Two causes.**

- At a batch's turn, all unanswered calls outside the queue counted as ahead of it. Most were in younger batches that signers had also turned away. So calls were refused that had time enough.
- Once the line was empty, the batcher made new batches at once, and they raced the older one for the signers' room. One batch lost for 4 s, while thousands of younger calls were paid.

**Fix.** Younger batches don't count as ahead. And for a second after a signer was full, the line must stay empty for a moment before a new batch is made. That is half the time that the group takes for a batch, and at most 20 ms.

| | runs | failed | with any late refusal of 100 calls or more |
|---|---|---|---|
| before | 540 | 13 | not counted |
| younger batches don't count | 1,400 | 2 | 24% |
| and a fixed pause of 2 ms (dropped) | 500 | 3 | 23% |
| and the pause above | 2,000 | 1 | 4% |

**Wrong guess.** We blamed the order in which goroutines run, which any pause would mend. A trace showed a true race over links of up to 10 ms.

**What is left.** Batches that are already in the line still leave together, and race. One failure that we traced before the pause had another cause: every new confirmation looked 2 s away, [after a retraction](retracted-calls-went-last.md). The last one was not traced.

**Tests.** `TestYoungerBatchesInTheLineDoNotMakeTheOldestLate` and `TestNoBatchIsMadeBesideOneThatComesBack`. A count of overtaken batches was dropped as a test: it was 0 to 13 with the pause and 11 to 22 without.

**Cost.** While signers are full, batches leave at no more than twice the measured rate, or 25,000 calls a second if that is more. One `overloaded` with no backlog delays nothing, since the pause needs a measured rate: lone calls after one took 15 to 21 ms, as they do without. For up to a second after a backlog, they took up to 27 ms.
