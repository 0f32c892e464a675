# A mistake of the program cost every signer its disk

**Found by** an independent tester of the core, through [a list that spoilt a line](a-list-spoilt-a-line.md).

**Cause.** The plan reports a page that makes no sense as damage. The signer set its whole disk aside for any damage, even when the check of all its files had just found nothing. That is right for one bad disk. But all signers run the same code on the same state, so they all did it together, and no witness was left.

**Fix.** `signer/faults.go` replaces that rule. A disk goes only on evidence against that disk.

| fault | now |
|---|---|
| The store's checks fail, and the repair fails or doesn't suffice | It is set aside. |
| Running peers, or a certificate that one sends, show another outcome | It is set aside, unless an earlier disk still lies aside. Then the signer stops. |
| A sign of damage, and all files pass | The folder is reopened, once in a run. The next time the signer stops. |
| The signer's own stored epoch gives another outcome | It stops. After a restart of all, every signer could meet this. |
| A panic | [It stops](a-panic-lost-its-trace.md). |

I first meant to allow one setting aside in each run. A supervisor starts a new run every five seconds, so a program that always diverges would still fill the file system with old disks. The folder `damaged/` outlasts the run, and needs no count.

**Cost.** A single signer whose state is wrong though its checksums hold may now wait for its operator, where it used to rebuild by itself.

## The way back

A group of 0.5.0 may already have its sound disks in `damaged/`.

| option | why not |
|---|---|
| Take the disk back at each start | An operator may have emptied `current/` a year after the fault. The old disk would pass for an intact one. |
| Tell operators to rename the folder | In one run of five, some signers had rebuilt and signed since. Theirs would sign rounds twice. |
| **A command that checks** | Chosen. |

`quorate reinstate` refuses if the present disk has a stored integrity, which an emptied signer writes before its first block. Of several disks that have one, it takes that with the latest era and round. It sets the present disk aside first, so a crash loses neither. Swapping the old disk in directly would not do: an unfinished swap deletes its successor.

**Tests.** `TestAFaultInMemoryCostsNoSignerItsDisk`, `TestADiskWithoutItsSuperblockIsSetAsideAndRebuilt` and `TestAGroupThatSetItsSoundDisksAsideTakesThemBack`.
