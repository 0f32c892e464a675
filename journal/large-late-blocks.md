# Large late blocks add half a second to rounds

**Open. Found by** the simulation: in seed 930023098 at 1276c96b, five honest signers answered no ordered read for over 5 s, just after restarts. Two liars signed no twin, but their blocks counted as the largest, and they supported as few blocks as they could.

**Cause.** A signer whose quorum brings over an [allowance](floods.md#the-budgets) of one author's late blocks waits up to 500 ms for the round's other blocks (`parentsDue`). It doesn't wait for authors of twins, or for signers that have missed several rounds. These liars were neither, and honest signers waited out the whole 500 ms in at least seven of 19 rounds.

| the seed, changed as the failing wait began | longest wait of a quorum |
|---|---|
| unchanged | over 5 s |
| without that wait | 2.1 s |
| with the liars stopped | 1.8 s |
| four controls that only shift the random draws | 1.0 to 3.3 s |

The controls pass too, so the table alone shows little. The evidence is a trace of each signer's waits.

**A wrong guess.** The seed passes at 579d8997, so I suspected [the new climbs of the linger](lingers-after-an-attack.md), or the removal of detours. But no climb began anew during the wait, and no linger passed 200 ms. The test below fails at 579d8997 too.

| slowest read in 30 s, on average over eight networks | small blocks | the largest |
|---|---|---|
| 579d8997 | 0.51 s | 1.48 s |
| 1276c96b | 0.52 s | 1.80 s |

Without restarts, 188 staged networks gave at most 3.7 s.

**Not mended.** The wait lets a signer pick a lighter quorum, which keeps [floods](floods.md) out of its history. It can't tell a liar's missing block from a slow honest one, whose history may be the light one. A shorter wait would have to be tried against each flood, and I didn't do that.

**Test.** `TestLargeLateBlocksWithoutTwinsSlowReadsLittle` is expected to fail.
