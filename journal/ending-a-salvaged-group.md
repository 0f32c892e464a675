# A salvaged group could run on beside its successor

**Problem.** Only the runbook kept the old signers stopped. A reboot could bring five back. The old group could then refuse an id that the successor later paid, or pay one from a late deposit, after the successor's `resume` had looked at the ledger for the last time.

| option | verdict |
|---|---|
| A note on the ledger | Bitcoin has no place for one, and a refusal needs no ledger. |
| The successor's `resume` ends the old signer | It runs in new folders, perhaps for other people, and has no way to the old signer. |
| `resume` demands signed statements that five old signers have ended | The only one that enforces the steps. But a charter doesn't show whether its predecessor closed or was salvaged, and it adds a file to pass round. It belongs in the [next format](succession-of-many-treasuries.md). |
| `salvage` ends the signer | Writing a file commits nobody, and newer disks may still turn up. |
| **`move` and a `check` that agrees end it** | Chosen. The old operators run both already, in the old folders, before the resume. Any three of seven leave no quorum. |

A check writes the mark while it holds the folder's lock, so the folder gains nothing afterwards. A move also refuses a successor with fewer requests than its folder has. That is only a count, and ids from the requesters' records can hide a difference; a check compares each request.

The mark isn't in the group's own folder, which a restore replaces. One copy lies beside the key and one above that folder, since either place may be read-only or gone. With `--without-data` or `--data` the signer may still run, so the host looks for the mark each second.

**Test.** `test/cli/salvaged-deposits.txtar`.

**What no program can close.** Five old keys can always spend from the old addresses, and can run the group again from copies without the mark, or under an earlier release. **What stays open by choice:** operators who move the funds with a wallet, and skip the check, end no signer.

**Later.** A successor now [demands signed checks](signed-checks.md), which ends most of the following.

## The limit in full

`succession move` and `check` end an old signer, but nothing makes operators run them. A salvaged group also runs again from five keys without their `ENDED` files, or under an earlier release. It may then refuse an id that its successor pays. Its payments are found only until the successor first pays. A successor that is salvaged before that hands on only those that are confirmed, tagged and on a node of its directory.

## The ledger as a witness

We staged a salvage with a move, deleted every `ENDED` file, and started a quorum while six clients were sending. With the ledger in reach, all signers halted on the move. Without it they took no request, since too few had read it since their start. No id got an answer in either run. So once any coin has moved, the marks don't matter.

What remains is a successor that is resumed before any coin has moved, and an earlier release. In the first case the old signers' disks, keys and feed are as they were before the checks, so nothing that they read can tell them.

| option | verdict |
|---|---|
| `resume` demands a move | A group with no coins, or with fewer than five keys left, could never be succeeded. |
| A fact in the data folder | The mark lies there already. Whatever loses both marks is an older copy of both. |

`TestASalvagedGroupWithNoCoinsStaysEndedWithoutItsMarks` is expected to fail.

## Why no program can end the rest

Copy five signers' keys and folders just before the checks. Run the salvage on the originals, with no coin to move, and start the copies where they reach only each other and the ledger. In a second history no salvage happens, and the same files start after a power cut. Every byte that they read is the same in both. In the second they must serve, so they serve in the first.

Only the ledger can tell them, and on Bitcoin that takes a coin and five keys. `resume` could demand a move just where five members have signed checks and a coin is worth moving. I didn't build that. Operators who give three checks pass it, a later deposit funds a group that had no coin, and it would refuse a resume before the move, which 0.5.0 allows. A note at the simulated ledger would cover that ledger alone.
