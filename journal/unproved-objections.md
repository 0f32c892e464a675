# One liar held up the restore of a whole group

**Found by** reading, and [staged](nine-stalled-seeds.md#two-more-by-one-liar) in the simulation.

**Cause.** A restored signer believed any peer that said it held a later block of that signer's.

**Fix.** It asks the objector for that round's blocks, once a second, with a message that 0.5.0 answers too. An objector that has shown none after 10 s counts as absent. Objections stand without a limit once any peer has shown such a block, or while enough peers object to include an honest one.

**Why that is enough.** An absent peer never could object: the signer waits 2 s for it. An honest objector drops a member's last block only after about 80 epochs without that member. A quorum made those epochs, and it can show their blocks. So at most two rolled-back backups pass in this way, as old disks, which the promises allow.

| other way | verdict |
|---|---|
| Ignore up to two objectors | One honest disk could no longer stop six rolled-back backups. |
| Put the block in the status | A new format. An objector on 0.5.0 would go unheard. |

**Cost.** Each liar can still delay a restore by 10 s, in which health says `restored` and names it. An honest objector loses its say if its statuses arrive for 10 s and its blocks don't. So does one that has only replayed history for hundreds of epochs, and holds no block. That matters only beside three or more rolled-back backups, and its [milestone](milestones.md) still counts.

**Tests.** `TestALiarCannotHoldUpARestoreOfTheWholeGroup` was expected to fail, and now also has two liars. `TestOneHonestObjectorKeepsSixRolledBackBackupsFromPassing` fails if the shown block is ignored.
