# Health named a signer that was only the slowest

**Found by** the simulation's sweeps: a dozen seeds in 100,000 ended with a sound peer named for `signatures`.

**Cause.** At light load all seven sign, and five are enough. The furthest signer sees the transaction on the ledger before its turn, and rightly sends nothing. Its collector counted 16 such batches as neglect. In an idle group no share could end that, so the name stood for a minute.

In seed 5100697 the collector was behind instead, and worked alone on batches that its peers had finished.

**Fix.** A signer that can sign, and has under 500 ms of backlog, answers a question for its status with an empty list of shares too. That ends the run. A collector asks twice before it names anyone. Release 0.3.0 reads the empty list, and ignores it. A peer is still named if its signing hangs, it forges, or its shares don't arrive.

| way | why not |
|---|---|
| Send the list only after eight batches that were done without the signer | Built first. It passed the directed test and not the seed, where the signer never had those batches. |
| Forget the run sooner | The name would still be false, only more briefly. |
| Count only batches that had to be widened | A signer whose shares never arrive would pass until the group needed it. |
| Sign even what the ledger has | That is work for nothing, at the slowest signer. |

**Tests.** `TestAPeerThatFindsTheSigningDoneIsNotNamed` and `TestAPeerWhoseSharesWereLostIsClearedInAnIdleGroup` fail without it. They replace seed 5100697, which now passes.

**What is left.** A signer of 0.3.0 is named as before. A liar can send the empty list, as it could always send one false share.

**Cost.** A message of two bytes beside a status.
