# Exhaustive models

## The problem

20,000 simulated histories missed three faults in recovery, each of which needs an exact schedule. A sample of schedules can't show that none is left. So the rules are now also searched exhaustively, at the smallest sizes. [The manual](../docs/models.md) has the results and bounds.

I chose Spin over TLA+ because it is one small Debian package that needs only a C compiler. I didn't try TLC.

## What the models found

### Disks lost in turn (0.1.0)

This came from writing down what the model should assume. The commit rule needs at most `liars` equivocators in a round, and 0.1.0 counted a signer as recovered once it held what its witnesses held. But it has still forgotten any block that reached none of them. `internal/lab/sim/lost_disks_test.go` splits the order that way with no liar. The model's shortest trace, at 3-of-4 (`sound-after-levelling`):

    0 and 1 sign round 3; nobody gets either block
    0 loses its disk, levels, counts as recovered, and signs round 3 again
    1 loses its disk, levels, counts as recovered, and signs round 3 again

The mend is settling: see [certified recovery](certified-recovery.md).

### Witnesses that were old in turn (0.1.0, and the first version of settling)

The fault model bounds the bad disks at each moment, but a signer collects its answers over time. I suspected this from trying to justify one atomic step for levelling, so the model has a step for each answer. Spin's shortest trace, at 3-of-5:

    4 starts on an old disk                                 unsound: 4
    1 signs round 3, and starts on an old disk              unsound: 4, 1
    1 hears "nothing" from 4, and from 0, which only lags
    4 levels and settles                                    unsound: 1
    2 starts on an old disk, and tells 1 "nothing"          unsound: 1, 2
    1 levels, settles on old attestations, and is sound with round 3 forgotten

Longer traces reach three equivocators in one round, at 3-of-5 and 5-of-7. With empty disks alone it doesn't happen, since those know that they are no witnesses. At 3-of-4 it never makes too many equivocators, though a signer that merely restarted can level too low. **So the smallest size with a liar was too small.**

| mend | verdict |
|---|---|
| Weaken the fault model to "during any one levelling" | An operator can't tell how long a cut-off signer has been levelling. Not modelled. |
| Let answers expire | Rests on clocks. Not modelled. |
| Count only lives that the asker knew of before it asked, all for one question | Chosen. It passes, and costs a round trip at a start. |

### The certificate of adopted history

If a signer keeps that certificate only in memory, a quorum can stall (`certificate-in-memory`), at 3-of-4 with signer 0 far behind:

    1, 2 and 3 order epoch 1
    1 loses its disk, adopts epoch 1, helps to order epoch 2, and is sound
    3 loses its disk, 1 restarts, and 2 is away
    only 1 holds epoch 1, and it has neither the blocks nor a certificate

The model's blocks attest nothing. The program's do, so its log of blocks will usually hold a new certificate; nothing guarantees that. I haven't reproduced the stall in the simulation. The model passes once the certificate is synced with the history.

I guessed this one on paper, then talked myself out of it: the first quorum to sign a round holds its blocks, and two of those are in any later quorum. That forgets that they can lose their disks in turn. Spin found it in seconds.

### The fast path

The paper argument was right on every count: unsafe unmended, unsafe with either change alone, safe with both at 3-of-4 and 5-of-7, and unsafe at 3-of-5. That fits the condition quorum ≥ 2 × liars + 1, which these three sizes don't prove.

## Making the searches finish

Times are from a busy shared machine.

| model | first try | what worked |
|---|---|---|
| Commit rule | A literal DAG has about 9^5 choices a round at 3-of-4, and a decision by an anchor takes six rounds (computed; not built). | One slot, with all verdicts taken from the whole DAG, and a liar's block chosen only when something references it. Even 5-of-7 takes seconds. |
| Anchors | 13 rounds with named blocks: unfinished at 19 million states | Only "the same block or not" matters: 801 states, for any number of rounds. |
| Forgetting | Sets of signers as bit masks: unfinished at 10 million states | Sorting the signers after each step: 3.8 million. Dropping questions that can't succeed, with smaller merges: 1.2 million. |
| Transfer | A field for each log's ends, and a copy in two steps: 1.1 million states for two epochs | Syncing as late and dropping as early as allowed, and a copy in one step: 118,000. |

With those reductions the forgetting model also finishes at 5-of-7, in 56 million states and 13 to 17 minutes.

## What went wrong

- **Goals were never checked at first.** I marked each with a `printf`, and looked for it in Spin's list of unreached statements. Spin merges statements and lists only the first, so every model passed. A check that must come out vacuous (`goal-missed`) showed it. Goals now print when they are reached.
- **Merging the rounds below the watched one gave a false alarm.** It let a signer at the lowest level be sound at once, with the round before forgotten. The model now counts from round 1, so it covers rounds 3 and 4, not every round.
- **Depth-first traces run to thousands of steps.** Breadth first gave the traces above, but ran out of 8 GB on two of nine checks. The runner halves the depth repeatedly instead, which leaves some idle steps in.

## The vouched rule and the fast commit
The program's order is the *deep* rule, where a block needs its whole history. Under the *vouched* rule a block needs only its parents' and grandparents' headers, and the blocks that three of its parents reference. With the *fast commit* a slot also commits as soon as every signer supports its block. Both are [a patch with open faults](vouched-history.md). These checks say nothing about the program.

| model | property | group | states |
|---|---|---|---|
| `vouch.pml` | A signer that takes a block for complete reads the same from it as any other, whatever it has excused, and also where the deep rule accepted it. It holds what it orders. An honest signer holds whatever is vouched for. | 3-of-4 | 458,497 |
| | | 3-of-5 | 1,676,305 |
| | | 5-of-7 (long) | 9,426,601 |
| `slot.pml` with `FAST` | A slot has one verdict. | 2-of-3 | 9,229 |
| | | 3-of-4 | 502,473 |
| | | 5-of-7 (long) | 753,718 |
| `anchors.pml` with `VOUCHED` | Two signers never decide a slot differently. | 3-of-4 | 801 |
| `forget.pml` with `FAST` | As above, if a signer settles for three rounds | 3-of-4 | 1,619,907 |
| | | 5-of-7, old disks (long) | 87,753,584 |

| model | planted error | caught as |
|---|---|---|
| `vouch.pml` | Excusing a header because its place is closed, or an epoch early; accepting by the deep rule for one epoch more | Two readings: a fork |
| | Not waiting for a payload that is vouched for | An ordered block that isn't held |
| | Vouching by as few as the liars; referencing a block that isn't complete | A block that no honest signer holds |
| `slot.pml` | Leaving out any part of the fast commit's skip or anchor rule; keeping a verdict of the deep rule; 3-of-5 | Two verdicts |
| `anchors.pml` | A fallback anchor from the signer's own view; one signer under each rule | Two verdicts |
| `forget.pml` | Settling for only two rounds | Too many equivocators |

| model | bounds | abstractions |
|---|---|---|
| `vouch.pml` | One block, its parents, and three twins in one earlier place | The order of several late blocks is left out. A parent that is complete stands for the headers that it brings. |
