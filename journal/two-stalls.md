# Two stalls behind single seeds

Each came up once, in a run of seeds for another change. Each played differently at the next commit, and looked like a known effect of liars. Both were permanent, and both were still in the product. A seed that fails once has to be traced at the commit where it failed.

## Rounds that decide nothing
In seed 2310698 at a1304b4 (7-of-10, on a ring), rounds went on past 6,300 and the order stayed at epoch 221. The liars were asleep, and only their blocks were large.

I guessed that the linger had failed to double. It stood at 2 s, and every signer held all ten blocks of each round. But most referenced only seven, so no slot had a quorum for it or against it.

The cause is in the [allowance](floods.md). A signer is over it for one author, and lacks that author's block of round r−2 in its history. Every block of r−1 references that one, so none fits, and the signer takes the lightest quorum regardless. That brings in the block of r−2, after which the other blocks of r−1 cost nothing. It left them out all the same, and so began the next round in the same state. Only an epoch frees an allowance, and none came.

It takes no liar. The file was the same in 0.2.0. The mend, in 91e8f53, tries the rest again after the forced ones. Each must still fit, so no bound changes.

| seven honest signers with the largest blocks, near and far links | epochs in 4 s, before | after | with small blocks |
|---|---|---|---|
| 3 and 12 ms | 0, in 335 rounds | 479 | 504 |
| 10 and 40 ms | 0, in 102 rounds | 144 | 148 |
| 1 and 100 ms | 50 | 152 | 355 |
| random, 6 ms on average | 273 | 292 | 298 |

I also drew 400 fixed networks for groups of 4 to 10, with half or all of the signers' blocks large. In 30 the order fell over 35 rounds behind within 3 s. After the mend it did in none. That is no proof that no other pattern keeps itself going. The seeds missed it because only liars' blocks are ever that large there, and the tests of hard networks used small ones. See `TestLargeBlocksThatComeLateDoNotStopTheOrder`.

## A block with one backer
In seed 108, on a draft of the read index, five honest signers stood still for 5 s. With the limit raised they stood for 30. One liar had filled 256 skipped rounds with two chains of the largest twins, and honest signers had needed both.

While the rounds stand still, history with two backers gets more room, on the emptier of their budgets. So the honest signer's budget stood at 91 MiB, against a plain 48. Its next block lacked a parent at the peers, and had to wait. Nobody else builds on a block that the round still lacks, so it had one backer and only the plain room. It was refused each time that it came, and the parent was never asked for.

| option | verdict |
|---|---|
| More room only for the round after the top | It passes the seed. But the same signer's block of the round before can be in the same state, with the same single backer. |
| **More room for the first block of any place** | Chosen, in 6b857a6. A place has one such block at a time, and a liar could have it accepted outright by sending its parents first. Two liars could already back each other into that room. |

The seed then resumes within 3.4 s. See `TestAnHonestBlockMayWaitThoughItsHistoryHasFilledItsBudget`. The [stalls by thousands of twins](floods.md#what-two-budgets-take-one-must-hold) are another matter, and I didn't try them again.

## Seeds afterwards
On dae5f66 with both mends, 598 of the 600 seeds from 2,500,000 passed. Both failures fail before the mends too.

| seed | what happens |
|---|---|
| 2500155 | After five restart among liars that fill skipped rounds and flood, single rounds take up to 1.7 s. The order moves, and all are ready after 4.7 s, but no read ends within the 5 s. |
| 2500378 | In a 2-of-3 group, pages go bad about 20 times a second, and two signers copy the state again and again for 30 s. Whether they would ever get ahead of that damage is not traced. |

Half of the seeds from 3,000 on now give each signer a speedup of 1 to 4. Lower seeds play as before, so that the planted bugs keep theirs. Of the 700 from 5,000, one failed: in 5360, twin liars kept an idle group running past the cap on events.
