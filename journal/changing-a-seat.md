# Changing a seat

## The problem

Replacing one operator took a succession: 58 commands, a stop of withdrawals, and new deposit addresses for every customer. A group
could already [end an era](ending-an-era.md), and [all keys came from a committee](committee.md). What was left was to let the next era have another
committee, and to prove that to whoever had missed it. The protocol page has [the result](../docs/protocol.md#changing-a-seat).

## What the chain links

| option | verdict |
|---|---|
| A link for every era, and statements that name their era | This was the first design. But then `members propose --same` would break every client of 0.6.0, and the chain would grow with eras that change nothing. |
| **A link only where a seat changes, and statements that name their committee** | Chosen. The model's failing case is a receipt that mixes a leaver's era with its successor's. Between eras with the same members each signer carries its mark along, so mixing those is harmless. Nothing changes for anybody until a seat does. |

So the chain is no type of its own. A committee points to the one before, and `Follow` returns a later committee or the same one.

The first draft of a link held only the head of the new era's chain of outcomes, which is all that a client needs. A signer could then not begin the era from
the file alone, and one that had missed six changes knows none of its peers' keys, so it can't ask them. The link now has the state's summary, for 40 more bytes.

| where a signer keeps the chain | verdict |
|---|---|
| In the replicated state | Signers collect different signatures, so their states would differ. A damaged state would also lose it. |
| In a file beside the disk | It has no bound, but needs its own argument for crashes, its own place in the backup, and a rule for a disk that is ahead of the file. |
| **In the superblock, with the era** | Chosen. It moves with the conversion, and is restored with the facts. The superblock has 64 KiB, so the chain gets 32: about 60 changes. It first got 40, which with the largest proofs and milestone would have stopped every signer. The plan refuses one more, and names succession. Each entry of the backup repeats it, at about 500 bytes a change. |

## Keeping blocks valid for release 0.6.0

An amendment now has content, which a resume can't carry.

| option | verdict |
|---|---|
| Plan 7 begins by ending the era, and new kinds are valid afterwards | Every upgrade would pause and run the newest code with no vote. *Ready* would still need its disguise, for that first end. |
| New kinds are valid after any era that plan 7 began, so operators vote `--same` first | Two votes for a group's first change, and a block's validity would depend on its era. |
| **The content travels in the ids of a cancel whose version never comes** | Chosen. It is one file of 70 lines, and validity is the same everywhere. |

That only works if the new program accepts exactly the blocks that 0.6.0 does. So a bad card is no reason to refuse a block: the plan objects to it instead, which
is also where the operator gets a reason. An envelope with other content stays a cancel. Plan 6 wakes the treasury that a cancel names, and the order of waking is
stored, so under plan 6 the amendment is put back into its envelope. The other disguised fields stay as they are.

## Who holds a wallet key

There is no flag. Every card has a wallet key and is signed with it, and a member is a holder if that is the key in the script. So nobody can claim a key that
it lacks, a key that turns up again can be seated again, and a newcomer already has the key that a later wallet will need. Links and replacements begin with a format byte, for that.

## Not stopping the group

The first idea was to look at who is at work when the vote is cast. The plan notices an absence only after 64 epochs, and an idle group makes none, so it passed
a change with two signers down (`seat-refused.txt`). The same test now also applies to the words *ready*: the era ends only when those who stay could carry on. Such a change
then waits in closing, where payments go on, so a repeal was needed. With a repeal, a late *ready* of the first vote could end the second, though its signer had
attested more in between. So each names its vote.

That test at first always wanted five holders among those who stay. It would have refused the one change that mends a group with four holders at work: giving a
dead holder's key to its heir. It now asks for holders only if the leaver is one, and at work.

## What the leaver leaves behind

Its false report and those of two liars of the next era would make three. The last epoch drops its reports, sightings and uncommitted votes. Setting its vote to zero
looked simplest, but a date is the third highest clock of those who voted for the commit point, and with four voters it would be the second highest, which liars can set. So the vote
only falls back to the commit point. Its views of the ledger stay, since they can only answer first looks of the old era, whose calls have ended.

No epoch can visit all treasuries to drop its approvals. A pause of the group already voids them all with one addition, so a change of a seat counts as one.

## Found by reading, before any test

- **A liar could cut the last link off a later era.** Five of the signatures on it are by members of both committees, so a latecomer would have begun that era with the leaver. Each signature
  now has to name the committee.
- **The first proof of an era is signed by the committee before.** Skipping its check would have let a liar's certificate be stored and counted. The copier puts the era's own proof in its place.
- **A retired identity's lapse** would have looked like a forgery, and peers stop reading a list at the first of those. A rotated signer would also have gone on unbacked with no lapse on record.
- **Blocks are checked with the cofactor, and OpenSSL checks without.** One liar's signature in a link would have locked Python's client out for good. Endorsements are checked without.
- **A latecomer asks its peers about its milestone before it follows an era.** Another committee can't trust that milestone, and may have no link to it. It follows, and then judges the copied
  state itself. That finds a group that went back in time, but only this signer halts, and its old state is gone by then.

## What the simulation found

About 3,000 new seeds voted on seats, across the ranges, before the first mend below. Another 210 ran after it, and passed. About three in four changed at least one seat.

| seed | what failed | cause |
|---|---|---|
| 450083000093 | A group of 2-of-3 stood for ever. | **A real stall.** A signer lost its disk after it had said *ready*, copied the last state and signed the change. It and the newcomer then each needed the other to recover. Such a signer now recovers first, while the leaver is there. That needed rounds in an era that has ended, which a settling signer had not asked for. A disk that is lost after its signature still counts together with the newcomer. |
| 83500436 | A refusal seemed to be on one disk only. | The check's mistake. The operators' votes to cancel were in the era's first state, and it looked for them only in the logs. |
| 83000498 | The rounds never stopped. | Two liars ran twice, and kept asking for rounds. No era had ended and none was closing, so this older pattern needs neither. Nothing was changed. |
| 700080000113 | It seemed never to end. | The clients were rightly told to outwait a volume window, and asked again ten times a second. The check restored a backup at every eighth block, for 20 to 50 ms each. It now samples more thinly as a run goes on, and the seed passes in 86 s. |

The other failures were the simulation's own ignorance: of a newcomer that has no backup yet, that counts as rebooted, or that has no old folder to upgrade.

Ten bugs were planted, as `experiments/planted/seat-*`. Directed tests catch all ten. The first 40 seeds catch four: `blocks-unnamed`, `first-proof`, `keyless-signs` and `unchecked`.
The seeds have no third liar after a leaver, so only directed tests show what vacating a seat is for.
