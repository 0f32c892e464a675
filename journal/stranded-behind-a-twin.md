# Blocks behind a twin kept two signers out for 256 rounds

**Found by** the simulation, in seed 800000001754 at 640c1d60. It was a known issue: [the group stayed busy for 71 s past the lying](simulation.md#two-seeds-that-upgrade).

**Cause.** The order never looks behind a settled place. Five signers had linked four large blocks of signer 5, through a block whose place a twin then took. Being linked, they were never referenced again. Being unordered, they stayed on their author's allowance. So the five linked no later block of signer 5, nor of signer 6, who built on those. Both asked for rounds until the four fell below the floor.

That is worse than idle rounds: the calls of any signer in 6's position would wait as long.

**Fix.** A signer references such a *stranded* block directly, once its own block that linked it is settled. The next epochs order it, which frees the allowance. It may be a twin to that signer, since the first block of its place may not fit the allowance.

**Why it is safe.** A reference to an earlier round than the last is no support, and the commit rule is unchanged. The block is accepted and stored, and was in the history of the signer's blocks already. It stays on the allowance until it is ordered, so no history grows. Such references were always valid, so 0.5.0 takes them. They come after all others, and crowd none out.

| other cure, on paper | why not |
|---|---|
| Take stranded blocks off the allowance | A liar could strand an allowance every few rounds, and then bring them all back for nothing. |
| Count them as not linked | Linked blocks would have ancestors that are not, and hide their weight. |

| | before | after |
|---|---|---|
| The seed at 640c1d60, with such references from the end of the lying | fails | passes |
| 560 seeds of seven kinds: failed | 1 | the same |
| Their mean time to pay after the faults | 1.18 s | 1.18 s |
| Their mean time to resume | 0.42 s | 0.43 s |
| 251 worlds of `slow_twins_test.go`: epochs in 30 s | 327 | 326 |
| Their longest gap, on average | 1.05 s | 1.07 s |

**Cost.** About 35 bytes for each such reference, in three or four blocks. Without twins there are none.

**Tests.** `TestABlockBehindATwinNeedsNoRoundsAndKeepsNothingOut` and `TestATwinBehindATwinKeepsNothingOut`.
