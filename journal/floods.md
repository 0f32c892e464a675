# Floods of twins and orphans

Two scripted liars got past the budgets of 0.1.0. Timings here are from a busy shared machine.

## Twins on the disk
A liar named each of 600 full-size twins in a block that would never be complete. That made the twin wanted, so it was accepted and stored. Memory shed it within a few rounds, which freed the budget for the next 48 MiB. The log held 449 MiB after 60 rounds, and a restart loaded all of it, because twins were shed only when an epoch finished and none does while old rounds are restored.

| option | outcome |
|---|---|
| Store a twin only once the signer's own block links it | Not built. A liar's block can be the fifth certifier, so the signer would vote on an epoch that its disk can't decide again. Storing the evidence at each decision brings the flood back. |
| Count as evidence only what is linked | Not built. It changes when slots are decided, and makes liveness depend on the allowances. |
| A quota for the whole log | Not built. An honest signer's history can use it up, and then no epoch comes to prune the log. |
| Accept a twin only under a complete first block, and keep it on its budget for 16 epochs after its place is settled | Chosen. "Accepted" still means "stored and counted", so the argument for promise 3 is untouched. |

The baited twins now leave nothing on the disk. A liar that names its twins in complete blocks can still store 48 MiB for each 16 epochs: about 1 GiB over the 320 rounds that a log keeps, against 240 MiB for full-size blocks without twins. A lower rate would need a lower allowance, since an honest signer's history can be as heavy.

At a restart, twins in settled places go to shelves of 24 MiB. One shelf for all would let a liar push out the history of the signer's own blocks, so each member has one for what its blocks brought in, and twins that nothing names share another. The same shelves hold what leaves a budget, so keeping blocks for a slow peer can't fill a budget.

To check that old logs decide the same, 0.1.0 ran 30 worlds with two twinned signers, and the new code restored 90 of their logs: 17,323 twins, and the same 62,605 blocks in the same order.

### What the longer charge broke
With eleven patterns of the twin flood, the fullest honest budget rose from 5 to 32 MiB. Heavier blocks could fill it, and a full budget was freed only by an epoch that it prevented. So a signer whose own round has lacked a quorum for 500 ms frees settled twins early, once in an epoch. I first thought of "the rounds stand still" as the condition, but an idle group meets it.

## Orphans
12 MiB of small blocks with 28 missing parents each opened 344,000 wants, and every turn visited them all. Real signers asked the liar for 2.2 million blocks in 10 s, and payments took 0.3 to 4.3 s.

One cap on wants, or one rate for fetches, would be used up by the liar. So each backer has a lane with its own rate, and a want is in the lane of every author that builds on it. A block now takes at least 32 KiB of a budget, not 4, which caps a liar at 1,536 blocks and 43,000 wants. The same flood now costs about 6,500 asks in 1.5 s, and payments take 24 to 35 ms. With two liars the longest call of `Missing` is 3,640 steps.

Reading every loop for its length found more of the kind:

| where | what a liar could do | now |
|---|---|---|
| A round's blocks | Thousands of twins, scanned to judge a slot, and priced again for each pick of a parent | A round lists one block for each author |
| Late blocks | One failed walk of the history for each | Newest first, then oldest first, each until one fails |
| Settled wants | All wants scanned in each epoch | Places are scanned |
| Expiry | All in one turn, each removed by a scan | 64 a turn, from a list |
| The allowance | It counted bytes and the budget counted at least 4 KiB, so tiny twins within the allowances could overfill an honest budget | Both count a suspect's block alike |
| A full budget | The same large twin fetched again and again, on the signer's credit at honest peers | Asked for again after a second |

## The wait for a lighter quorum
The new way to pick late blocks made the old flood test fail: 6 epochs in the second after the flood, where it wants 100. My guess was that all signers brought in different late twins at once, so I had them take turns. That made it 0. The cause was the 500 ms wait for the round's other blocks, which waited for the two silent liars. It no longer waits for authors of twins. 0.1.0 had the fault too, in a pattern that its test lacked.

| epochs in 3 s of flood, and in the second after | steady | silent for 20 ms in 200 |
|---|---|---|
| 0.1.0 | 264, 125 | 89, 6 |
| no wait for suspects, and turns | 362, 152 | 429, 189 |
| no wait for suspects | 704, 250 | 611, 199 |

## Blocks that can't be refused
A signer that needs a liar's block for its quorum builds on it, with whatever chain of skipped rounds lies behind it, and its peers then need that chain. So a budget took about 1 GiB more while the rounds stood still. Two liars could fill that by backing each other. A chain without twins was on no budget at all: it took up to 256 blocks of about 2 MiB each, decoded.

| option | verdict |
|---|---|
| Build on no history above some weight | An honest block's history is the union of its parents'. Liars show two signers different twins just under the limit, and the next honest block is over it. Any limit by refusal stalls this way. Not built. |
| One pool for all budgets | The liars fill it first. Not built. |
| Keep only the references of waiting blocks, and fetch them again | It stops junk, but two liars make complete twins just as easily. Not built. |
| A lower depth | At 64 rounds, a signer that is 200 ms slow loses its blocks. |
| **Put the payloads on the disk** | Chosen. Nothing is refused that was taken before, apart from the count below. |

Once an author's unordered blocks take 48 MiB, its further large ones are stowed under the signer's own keys in the state, and only their references stay. They are read back to be logged, to be sent, and to be planned if the epoch's bound keeps them. In `hoard_test.go` the most that a signer's blocks take fell from 365 MiB to 48. **Wrong guess:** stowing only what is beyond a budget. A restarted signer then still held 183 MiB, because four honest authors had built on the chain, and each lent it a budget.

References take memory too, so each block beyond a budget now counts as one of the largest. That leaves room for one chain of each liar, as before, but no longer for 64 small twins in each place. Liars could already overfill that room with large twins, shown to one signer on both their budgets.

The disk takes the rest: at most about 400 MiB for each budget, while the rounds stand still. An epoch under rules 1 has no bound, and is read back whole.

## What two budgets take, one must hold
A reader then stopped the group with a megabyte of empty twins. While one honest signer restarted, the liars showed another a block that it needed, with twins behind it on both their budgets. At its peers they filled those budgets with junk, so only the honest signer's one was left. Charging small blocks as small ones only raised the price to 54,000 twins. Any equal room fails this way, since two liars have twice as much as one honest signer.

The way out is that the honest signer's block adds a backer. History that one liar backed alone has two at the peers, and history that both backed has three, which junk can't have. So room now grows with the backers: one gets a plain budget, two get three times that, and three or more share a common budget as large as both liars'. `small_twins_test.go` plays 2,955 and 9,724 twins. I believed that this closed the case for two liars.

**It doesn't.** The next reader stalled the group twice more, for over 90 s. Both tests are in `internal/lab/sim/twin_trees_test.go`, and are expected to fail.

| plot | why | tried |
|---|---|---|
| One liar signs 7,200 twins. The other backs them at one signer only, with a block that never completes. | They have two backers there, and two at its peers, which can't tell that pair from the liars. | Nothing yet |
| Four signers each build on a tree of their own. | The common budget holds one signer's worth. | A second budget for each backer (`second-budgets.patch`): it pays after 5.6 s, against a limit of 5. |

More room is the wrong direction, since fetching it takes the time. Two ideas are untried. Count the backers again when a signer builds on a block, from its own unsettled history alone, and refuse if twins that only their author backs exceed a plain budget. Counting when the block completes is too early: the other liar can bring the twins in with a block that is then passed over. And allow far fewer small twins to begin with: honest signers need a handful, and the 1,536 were chosen for waiting blocks.

A [rule in place of the budgets](vouched-history.md) passes both tests, but has faults of its own, and is not in the product. Nor is [a local rule](shunning-own-twins.md), which a third test defeats.

## The budgets

A block is of use only with its unordered history. Liars can sign any number of twins, and of blocks whose parents never come. These rules bound what that costs an honest signer.

| rule | |
|---|---|
| budget | Twins, and blocks that wait for parents, are held on the 48 MiB budget of their author, or of an author that builds on them. A block waits 10 s at most. |
| more room | While a signer's rounds stand still, history with several authors behind it gets more room. |
| stowing | Past its budget, an author's large blocks wait on the disk. That can take about 500 MiB for each budget. |
| disk | A twin is stored only as an ancestor of the first complete block in some slot. Each budget lets at most 48 MiB onto the disk in 16 epochs, unless the signer restarts or stalls. |
| buckets | After that a twin is kept only for peers that lag, in 24 MiB for each member. |
| allowance | A signer references at most 2 MiB of one author's late blocks or twins. If a quorum takes more, it waits up to 500 ms, and picks the lightest. Nobody is banned. |
| asking and answering | Fetches have a rate for each author, and answers for each peer. So a liar's take nothing from another's. |
| approvals | Each member has its own queue for votes to pause. An approval that could change nothing takes no room in a block. |

These rules are tested against scripted floods by two liars, and not proved. Liars can still break promise 5, though none of the others:

- If they control when honest messages arrive, they can push a signer past its allowances, or show it alone the blocks that decide an epoch. That can still cost 12 s once the network is sound.
- While fewer than five honest signers are in touch, two liars can have one build on more twins than its peers have room for. The stall then outlasts the fifth's return.
- On slow links, one liar that gives each signer another twin makes each honest block wait for a fetch. Epochs can then stop for over 5 s.
- One liar can show a chain of the largest blocks to only one signer. That signer's blocks then stay late while the liar goes on.
