# A running group ends its era

## The problem

Members can't change, and neither can the format of blocks, because only an upgrade from the old order could end an era.
The first step is to end one on a vote, and to begin the next with the same members. The protocol page has [the steps](../docs/protocol.md#eras).

## Why an era closes before it ends

A client hears `confirmed` when five signers have attested the ledger's entry, two rounds before the order applies it. The next
era begins without the blocks that reported that entry. [The model](../models/members.pml) shows a status going back if the era
ends at once and a member changes.

With the same members the case is weaker: each signer carries its mark along, so reads in the new era would wait for the entry.
That fails only if the ledger then loses it. So the simulation's checks of answers were not expected to notice, and it got a check
of its own: an era's first state must have all that any client has heard.

| planted bug | first caught, of the seeds from 80,000,000 on |
|---|---|
| The era ends at once | Seed 3: an era begins with a request as `committed`, after it was confirmed |
| Signers attest ahead of the order while closing | Seed 0: the same, as `submitted` |
| Epochs after the end are planned | Seed 0: a signer halts on a milestone |

## Keeping blocks valid for release 0.6.0

| option | verdict |
|---|---|
| A new kind of change, and a new field for *ready* | A liar's block would be valid only at the upgraded half of a group. |
| Allow them once plan 7 runs | Validity would depend on a signer's state, and signers get there at different times. |
| Have plan 7 end the first era by itself, and allow them afterwards | Sound, but every upgrade would then run the newest code in the project with no vote. |
| **Write both in forms that 0.6.0 accepts and ignores** | Chosen. An amendment is a resume of a version that never comes, and *ready* is a span of templates that don't exist. |

The disguise can't carry a lineup. It needn't: an era that plan 7 began has no signer of 0.6.0, so blocks of such an era may have new
kinds. The API lists a waiting amendment in a field of its own, since 0.6.0's `pause` fails on an action that it doesn't know.

## What went wrong

- **Each era doubled the data folder.** `store.Convert` keeps the disk that it replaces inside the new one, and a draft takes over all that
  was kept. The simulation's disk has no files, so it passed. Real signers paused for 9 s at the eighth era and 24 s at the ninth, with 9,862 files.
  `store.Renew` keeps nothing: the new state is certified and synced, and the old logs lead nowhere.
- **The simulation's judge of backups compared rounds across eras,** and failed five seeds. Rounds above an era's end are used again, so it now
  adds an offset for each era. It also demanded an objection to a rolled-back backup whose missing blocks were all of an era that had ended. Nobody holds those any
  more, and nothing rests on them but the certified state, so it now demands one only for blocks of the latest era.
- **With an era every two seconds, health never named an idle signer.** What signers notice of their peers lasts for one run, and naming takes 5 s. The outside
  check now ends no era during that episode.

- **Eras that come faster than a copy of the state keep a latecomer out,** since each restarts that copy. Two seeds ended an era every few seconds while a signer
  copied in chunks of 2 KiB. The simulation now casts no vote while it holds the faults still for a verdict.
- **In about one seed of 200 with backups, the rounds don't stop.** In the one that was traced, two liars each ran twice. Their blocks were no longer ordered,
  so they kept asking for rounds. All was paid, and the group fell silent when they stopped or restarted. Other seeds stay busy with no era, but this
  very pattern could not be staged without one, so it is open whether eras make it likelier.

These were found by reading, before any test:

- A copy's claim names a round of the old era, which could hide its original's first blocks in the new one. `Begin` lowers it to the era's base.
- An empty disk that joined an era counted as having taken part, and would then have followed a lone peer.
- An idle signer that missed the end only answers statuses, and got the certificate only when it asked, up to 15 s later.

## The backup runs on

A start no longer waits for a save, since it [bridges](bridge-to-the-last-checkpoint.md) to its backup's last checkpoint. At first an era's
end did wait, and such a save has taken 14 to 26 s after two million new coins.

| option | verdict |
|---|---|
| Save while the era is closing, and be ready only afterwards | The next save still writes all that changed meanwhile, and lists everything. An earlier trial of it gained nothing. Not tried again. |
| Restore both eras' logs, and let the start cross | A disk would hold two orders with the same round numbers. |
| **Bridge, and let the restore cross** | Chosen. It replays the old era's history to its end, checks the result against the signed state, and writes only the new era's logs. |

A bridge needs to know that the old entries lead to the era's first state. Comparing epochs would not do, since a signer that had diverged has the
same epochs with another outcome. So an entry names the era that its signer has endorsed, and the endorsement waits for that entry. That costs one
write to the backup. A signer that did not endorse still saves first, but five others need not wait for it.

## What was left out

- **Cancelling.** An era that stays closing costs only two rounds on each confirmation. With a newcomer who may never come, it will be needed.
- **Sealing the open volume while closing,** so that the conversion need not copy it. A volume has at most 32 MiB.
- **Statements that name their era.** With the same keys and the marks carried along, a receipt that mixes eras is as good as any.
- **A mark beside the key for each era.** A folder from an earlier era is an old disk like any other, and its backup shows that.

## The pause

The aim was a pause no longer than that of a restart of all signers. **It is missed, by 0.2 to 1.1 s.** Seven signers with backups in folders took 100
requests a second. They shared eight cores with other heavy work, so each figure is noisy. Each is the longest gap between two confirmations at
the client. Eras and restarts took turns, and a restart was a kill of all seven, with an immediate start.

| coins | end of an era, s | restart of all, s | neither, s |
|---|---|---|---|
| 20,000 | 1.37, 1.17, 0.97 | 0.81, 0.85, 0.74 | 0.12 |
| 1 million | 2.19, 1.45, 1.29 | 1.10, 0.73, 1.13 | 0.20 |

An era's end includes a start, and more. In one signer's log, closing took 0.17 s, endorsing and shutting the folder 0.23 s, the conversion and the
reopening 0.20 s, and recovery 0.23 s. The conversion opens the folder twice more than a start does. Emptying the logs in place would save most of
that, but needs its own argument for crashes. No bucket was timed, and no larger state.

Slow disks make it much worse. In one run of the outside check with `--disks`, an era ended while one signer's syncs took 100 ms and another's hung. Payments
stopped for 9 s, and 120 requests of that run missed the limit of 10 s, by up to 4.7 s. Promises 1 to 4 held. That run was made before the backup's log ran on.
