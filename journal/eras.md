# What an era changes in signed bytes

**Problem.** After the cut the same keys sign the same round numbers again. Nothing of one era may pass in another. But clients check that each block hash in a receipt begins with the charter's fingerprint, and those clients stay.

| thing | how it names the era |
|---|---|
| A block | Its preimage is the fingerprint, a zero, the era's id, and the rest. No block of the first era has a zero there. |
| History, checkpoints and attestations of outcomes | Each link's context already hashed the group's id, which is now the era's. |
| A peer's status | A field. A peer in another era is shunned, so it counts for no recovery and no read. |
| Attestations of confirmations | They don't. They say what the ledger holds, which no era changes. |
| Batches, approvals, credentials | They don't, so a retry or a pending vote outlasts the cut. |

The first era's id is the fingerprint, so its bytes are those of every earlier release.

**Epochs count on.** Starting again at 1 would have left the order untouched. But the state is full of epochs (votes, sightings, silent members), and each would need converting. A base in the order took five lines.

**Separating the traffic.** I weighed a prefix on every message, which costs a copy of each block, and a channel for each era in the peer layer, which doubles a fleet's channels and is not in the simulation. Signatures already separate blocks and history. Only statuses and answers to polls rest on a peer's word, and the field in the status covers both.

**The certificate is a checkpoint's certificate.** Members sign the head of the era's first checkpoint with an ordinary statement. The same five signatures prove the era to a latecomer and the state to its copier. A member syncs that state before it signs, so three honest disks hold it.

**Latecomers stay intact.** They have signed nothing in the new era. Treating them as emptied would stall a group in which liars supplied two of the five signatures and then left. They keep their pages, so a copy fetches only what differs.

That was too trusting. An independent tester upgraded a group, paused it, and put five backups from before the upgrade back. They heard of the era from the other two, copied its first state, were each other's witnesses, and paid through the pause. Now a disk that finds its own signature on an era which it never reached counts as a copy. Each certificate leaves out only two members, so the rest are too few to vouch for each other. A later reader saw a gap, and did not stage it: two newer signers can hold different certificates, and up to four backups could then pass.

**Not built.** An era names no members yet. Its encoding begins with a format byte for that, and `Parser.In` is the one place that turns an era into the order's group. Only the cut calls `MarkEnd` and `Begin`.
