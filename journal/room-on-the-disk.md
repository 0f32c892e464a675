# Room on the disk

**Problem.** Nothing read the free space. Signers store the same state, so equal disks fill together. With 10 MiB left on each, three of seven stopped within 6 s at 9,000 requests a second, and none could start again.

## Who decides that there is no room

| option | verdict |
|---|---|
| Each signer turns away calls by its peers' statuses | It can't tell a new id from a retry without the order, so a mixed batch would lose its retries. A faulty signer could go on proposing. |
| **Each block says whether its author is full, and the plan leaves new ids open** | One bit and one case beside the pause. Retries, conflicts, reads and votes need no code. |

A silent member's room doesn't count. Otherwise, with two dead and one full, the group would fill that one and lose its quorum. Two liars alone still can't cause the refusal. A full ledger node makes each of its signers say full.

## The limit

The study proposed 4 GiB, and a warning at a fifth of the disk. A laptop with 2 GiB left of 512 would then refuse every request, and one with 100 would always warn. So the limit follows the program's own data: 128 MiB and an eighth of that. The warning follows the fall of the free space, since logs fill disks too.

The study also stops a signer at 256 MiB. That was left out: a failed write is already safe, and a stopped signer answers no reads.

## The reserve

A file holds space back, since another program can take the last byte. Tried on seven signers at 2,000 a second, each on a memory file system that is shrunk under it. Single runs; each audit passed.

| reserve | left free | result |
|---|---|---|
| 2 MiB and a quarter of the data, but at most a sixteenth of the disk | none | All seven stopped. The one whose log was read started three times, and stopped again within 0.4 s. |
| 32 MiB and a 64th of the data | 10 MiB | None stopped. New ids were left open twice, for a second each. |
| the same | 0.5 MiB | Three stopped before their next reading. The one whose log was read started, stayed up and said `no-room`. |

**Wrong guesses.** That a start writes in proportion to the data: under load it writes whole log segments, however young the group is. And that the reserve could be given up whenever space was short: that made the disk look ample, and the warning came and went every five seconds. It is now given up only on a full disk, and both levels have a gap.

**Not done.** A full signer still keeps history for its peers. On a file system that can't allocate ahead, such as ZFS, the file holds nothing back.
