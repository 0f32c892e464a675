# Upgrading by a cut

**Problem.** Four plans ran live, beside signers of three old releases. That could pay an id twice, pay a stolen key, or confirm an unpaid request, and every new rule had to fit between the old ones.

## Options

| design | verdict |
|---|---|
| Roll on, with a fifth plan | Two wire protocols and two live planners. The last such upgrade left the bugs above. |
| Convert each folder alone | Unsafe. An earlier study killed groups under load 48 times. In 14 some folder could not derive a transaction that the ledger had, and in 3 none could. |
| Switch plans inside one order, at a checkpoint | The least code: latecomers would catch up as ever. But the live signer would have to read old blocks for good, since they stay in the DAG, and an order that goes on can't change its members. Not built. |
| Finish the old order, certify its state, and begin a new one | Chosen. |

## Decisions

**The cut is an ordinary epoch.** My first sketch stopped the machine before the cut, and had a protocol of its own for those who were not there yet. Instead the cut epoch's effect *is* the conversion, it is a checkpoint, and later epochs do nothing. Attestations, history and copies then work across it unchanged, and a restart finds either state on the disk.

**Two switches.** A signer that has signed a block of the cut must never run its old folder again: it would sign that round twice. So the draft replaces the old folder before the first block, and only once a quorum is level with it. Being level with four peers is not enough, because the one signer at the front is level with four laggards that can't catch up. The second switch empties the logs and enters the era.

**An old charter always begins in the old order,** even if this program founds it. Founding it straight into plan 5 is shorter, but then a group with some folders from each program has two first states.

**Nobody gives way during the cut.** No signer reads the ledger then, so every block counts as unsure. A signer that has planned epochs beyond a certified era's base halts and keeps its folder: only a quorum on backups signs such an era.

## A wrong guess

I thought that the round which the last old signers had begun would always be the cut, since it needs new signers' blocks. With four old blocks in it, each new signer has a quorum as soon as it adds its own. On slow links each goes on without the others', only the old slots commit, and calls that were taken *after* the group lost its quorum are judged by the old rules. Black-box tests on loopback passed. It took three tries to stage: my first two scenarios never gave the old signers each other's last blocks.

| remedy | verdict |
|---|---|
| Look ahead, and call an epoch old only if a quorum of old blocks follows it | Needs a rollback, since stored attestations cover each epoch as it comes. |
| Linger for a second | A timer, and wrong on a slower link. |
| In the first round of the cut, wait for a quorum of upgraded signers | Chosen. With five honest ones, a block of the cut always commits. Liars, or six that start within one link's delay, can still get round it. |

## What an independent tester found

**A doubt was dropped.** Release 0.4.0 noted untagged payments that a restored group might have planned again, and would not confirm them. I took the note for code that serves mixed groups, but it is stored data: after the cut the lookalike was `confirmed`. Carrying the rule into the live follower would keep it for ever. Instead a folder with that note stays a draft, and says to let 0.4.0 settle it.

**The only record was deleted.** Six restored signers passed the epoch of the one newer disk, and upgraded. That disk followed, and its scrub deleted the old files. Comparing counts of requests would fail as comparing epochs did, since a restored group can pass those too. A latecomer can't show that its history led to the era, so it now keeps its old files until its operator says otherwise.

That left a hole, which a second tester found. When the restored signers were 3,000 epochs ahead and the newer disk was among the first five, it copied their state in the old order and reached the cut with them. So it was no latecomer, and after 62 s no file had its request. Under 0.4.0 its logs still had it after 75 s. A signer could note whether it has copied a state, but that is one more stored fact, and one more case to miss. Now every signer keeps its old files, as a ledger node does. That costs the operator one step, and the old files' room until then.

## The simulation

Of 3,000 seeds that upgrade, none broke a promise of safety or failed to get through the cut. In 242, no folder alone could derive the last payment. Two failed a check of progress, 70 s and more after the era had begun, both with liars that run two copies: in one the rounds never fell silent, and the other used up its events. [Their causes](simulation.md#two-seeds-that-upgrade) were found later.

## Time

`experiments/cut/measure.sh`, from the fifth signer's start until a new withdrawal is confirmed, with 30 million coins. All processes share eight cores.

| from | four waiting | four waiting | all at once |
|---|---|---|---|
| 0.4.0 | 2.9 s | 2.0 s | 2.5 s |
| 0.1.0 | 4.4 s | 4.1 s | 5.1 s |

In the last run from 0.4.0, 1.2 s passed between the signer's listening and its `ready`, of which the old order took 0.4 s and the second switch 0.3 s. The ledger node of 0.1.0 took 14 s to convert, before the signers.

The faucet's coins share txids, so a state of 0.1.0 took only 168 MB, and the five shared it in the page cache. That matters only for 0.1.0, whose state is read once. Real coins on a cold disk were not measured.

## The four steps

A folder holds a checkpoint and blocks, and no two stop at the same epoch. The ledger may even have a payment that no single folder can derive. So none is converted alone.

1. Five signers trade their stored blocks, and plan them by the old rules, which `internal/past` keeps frozen.
2. They add empty blocks that no old release can read. The first epoch that holds one is the cut. No client was answered for that epoch or a later one.
3. Each converts its state there. The pages of records, ids and coins stay as they are.
4. Five signatures on that state begin a new [era](../docs/protocol.md#eras).

A call that the old order holds before the cut is still judged by the old rules.
