# When a block may do without a parent

## The problem
A signer accepts a block whose parent it lacks if that parent's place is closed: settled by an epoch that every peer can get. Liars look for an epoch that one signer counts as such and its peers can't get. They let that signer alone decide it, with twins, and show it a block whose made-up parent lies there. Once it has built on that block, the other four can accept nothing more of it, and the five stand still for good.

A review found two such epochs. Both are tests in `internal/lab/sim/excuses_test.go`, and paid nothing in 30 s.

| the epoch | why peers couldn't get it | now |
|---|---|---|
| Any under rules 1, such as every group's first | It counted as soon as it was stored, with no certificate. | It counts once it has one, or three peers offer it. |
| One that the liars attested outside any block | The certificate was only in memory, and the signer lost power before a peer had asked for the history. | A signer that excuses a parent stores its certificate, and its next block syncs that. |

## Options
- **Trail by a fixed number of epochs under rules 1.** My first idea, and wrong: the liars just put the made-up parent that far back. Any rule that rests on the signer's own epoch alone fails in the same way.
- **Only the signer's own certificate.** Under rules 1 it forgets a head when it passes the next epoch. One that is an epoch ahead would never excuse what its peers do. Hence the offers.
- **Store each certificate that a peer's standing completes.** That misses statements which come early, and costs a write where nothing depends on it.

## Not solved
All of this is under rules 1 only, where there is no history to replay. The first three are by reading, and were not played.

- A signer that restarts counts the epochs of its stored state, certified or not.
- To bound memory, an epoch counts once it lies 64 back.
- Liars can certify an epoch to one signer, and then take it past that state.
- A state needs three holders at one epoch. With two signers dead, two 600 epochs behind and one disk lost, the five that are connected wait. With that disk kept, they paid in 0.2 s.

## A restart that closed too little
After a restart on a checkpoint without a certificate, every settled place was dated to that epoch. Its peers still excused parents by the certified epoch before, so the signer could accept none of their blocks, never came level, and five honest signers stood still. Dating the places to the start had failed the other way round, so no single date serves. Such a checkpoint now stores each place's epoch beside it, outside the hashed state. A folder from 0.1.0 has no such record, and with five signers up the epoch that would write one never comes. A sixth signer, or emptying that folder, ends the stall.

## Still open under rules 1
`experiments/open/rules-1-stalls.patch`, which commit 339d582 removed, had failing tests of that, and of one more. Signer 0 stops on an uncertified epoch 2. Its peers certify epoch 1, and build on a block whose made-up parent that excuses. Twins take two of them to epoch 3, where they drop the certificate. Signer 0 then gets two offers where it needs three, and nothing is paid, even with a sixth signer up.

Storing the horizon doesn't mend it. Restarting with the horizon at the stored epoch passes, but is unsafe after two uncertified epochs, by reading. Four reviews in a row have each found a new stall here, so patching is the wrong method. Two designs are untried: keep and serve the last certificate under rules 1, and found new groups under rules 2, which would leave only the upgrade exposed.

## The redesign
Both halves were needed. The sections above describe what they replaced.

**New groups skip rules 1.** A charter names `plan_version`. [Plan versions](plan-versions.md) had rejected that because `init` with a newer program would disagree, but the version is in the fingerprint, so `init` has no choice to make.

**Upgraded groups share evidence.** Every earlier fix tried to *prevent* a signer from excusing by an epoch that its peers can't get. Under rules 1 that needs all signers to agree on which epochs count, and they start from different ones with nothing signed.

| option | verdict |
|---|---|
| Keep and serve the last certified state | Needs a second state on the disk, and does nothing for a folder of 0.1.0, which has no certificate. Not built. |
| Excuse nothing until the chain begins | History has to end somewhere, and each folder's ends at another round. A made-up parent just below one signer's oldest block is the same attack. Not built. |
| Accept any excused block, but build on none | After a copy, every block is excused, so there must be a fallback when no quorum is left. Liars reach that whenever a signer is down. Not built. |
| Begin the chain at the first block in format 2 | Shortens the exposure to the rounds in flight, and closes nothing. Not built. |
| **Let the peers decide the epoch too** | Chosen. |

A restart decides the same epochs from the stored blocks, so a peer can too. It couldn't only because it didn't count twins that no complete block named. Now a signer under rules 1 excuses by every epoch that it has planned, and tells any peer that is behind which blocks it accepted, in that order. The peer takes them on that signer's budget. By induction on the epochs, one of any five honest signers with their disks decided each epoch from blocks: a certificate's three signers can't all be among the other two. So all five reach the same epoch, whatever was excused, also by 0.1.0.

This removed the stored settlements, the horizon's three special cases and the limit of 64 uncertified epochs.

`excuses_search_test.go` draws plots of twins, made-up parents and restarts. With the evidence withheld, 4 of 600 plots stall. My first version, which struck at random moments, found 1 in 600.

What is left, only while an upgraded group is under rules 1:
- A signer more than 64 epochs behind, or with an empty disk, needs a certified state, and so three signers within 64 epochs of the furthest. 0.1.0 signed nothing about its state, and two holders can both be liars.
- The only evidence of an epoch can be on a lost disk and on a signer that is down.
- Liars that fill their own budgets, and also the budget of the signer that they show the evidence, can keep it out. That is the limit of [floods](floods.md) under any rules.

The first of those still holds, and `TestTwoSignersAtTheFrontBringLaggardsThroughAnUpgradeFromRules1` is expected to fail. It has no safe mend: the two signers at the front can't be told from two liars. `TestThreeSignersAtTheFront...` shows that a third ends the stall. The second was not played.

The third now is, in `TestAFloodOfTwinsCannotStopAnUpgradeFromRules1`, which is expected to fail. The parent that one signer does without is real, and has 2,379 large twins behind it. That signer never sees them. Its peers take them on its budget, and then have no room for its evidence. With all five honest signers connected and the liars silent, a payment takes 10.3 s, which is until the waiting blocks expire. With 399 twins it is in time. No mend was tried, since it would be another budget. My first plot failed: the signer's next block had already brought its peers the deciding twin, so that must be late too.
