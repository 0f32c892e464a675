# Stalls in which no copy is left

We went through the stalls after damage that were still open, for a way to go on.

## Seed 4110394

It passes today, by another history. At 36f56d3 it still fails, so we listed there, after each fault, which logs hold each of the last blocks.

1. Signers 3 and 4 are down from round 220. The other five run to round 233.
2. Damage takes many of the last blocks from the logs of 0, 2 and 6. The simulation strikes only blocks that two sound signers hold, and for all of round 230 those are 1 and 5.
3. The disks of 5 and then 1 are emptied, which is within the two faults.

No disk then has any block of round 230, or three of the five of round 231. Signers 0, 2 and 6 know that they signed those rounds, and 3 and 4 never saw them. So only two are intact. All five disks of a quorum have lost the same blocks, and going on would decide those slots anew. It is no fault of the program, and is outside the conditions in the protocol's section on damage.

`TestSevenSignersWaitForRoundsThatNoDiskHolds` plays that cause. Nothing is signed twice, three name the rounds, and the others say that they lack witnesses. The runbook had no entry for those last words, and has one now.

## No fix is possible

| stall | why |
|---|---|
| Five are up, and one has lost both copies of its last block | The round needs a block from each of the five. An absent signer may hold the lost one, so a new one is a twin. Beside two liars that makes three, which is all that two quorums must share. [We had such a rule](giving-up.md), and it paid an id twice. |
| The same for a parent of that block | Its block is of no use without the parent, whose content every signer must order alike. So it would have to sign that round again. |
| A changed page is lost at both of two checkpoints | The requests in it are on no disk. A hash can check a page, and can't give it. |
| The only whole state is old, and no history leads on from it | Likewise for the epochs between. To go on would forget acknowledged ids, and pay them again. |

Their four tests stay expected to fail. In the first two an operator can know what the program can't, that no two others are at fault, and empty the waiting signer. `TestEmptyingTheWaitingSignerFreesFive` plays that for both. In the last two, health names the epoch, and the way out is a salvage.
