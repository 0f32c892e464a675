# A backup is compared by content

## The problem

A recorded run lost every disk, and took five stores back two seconds. The other two signers started empty, beside their current backups. They showed the stale point, and gave two of the five words. When the new history passed their backups' round, they overwrote those. 72 acknowledged requests were then in no backup. Seven rolled-back disks did the same with no operator at all.

The check compared round numbers, which every history has. It also ran only once a signer was about to write, and so after its word. This was the third hole in that comparison, after a slow store and the slack of its allowance.

## The rule

Each entry has a trace, in a new fact that 0.6.0 carries along unread. A disk passes if its rounds do, as before, and one of these holds:

- It has, by hash, the last own block that had been synced when the entry was written. It then lacks at most the block that was being written to both, on which nothing that it had sent rests.
- It has reached the entry's epoch or got level with intact peers, has the traced request under the same number, and no smaller count of refusals, payments or changes of rules.

A signer that spares its backup now reads it all the same. Until it passes, it signs nothing, is nobody's intact peer, and takes no word. It shows its peers the milestone in the trace, so a group that has forgotten it halts.

## Options

| option | verdict |
|---|---|
| Find the backup's last block in the history | Reasoned only. An emptied signer copies a state and no history, and blocks are kept for a few hundred rounds. The last block may also never have been ordered. Every replaced disk would wait for good. |
| Compare the hash of the outcomes at the backup's epoch | The same: links are kept for 30 s. |
| Remember that the backup was once ahead of a level group | It misses a signer that starts after the others have passed its round. A test has that case. |
| Trace the signer's latest state | Tried first. Seed 700000000042 has a signer derive a wrong state and start again empty. Its backup then held a state that nobody else ever had, and kept it out for good. |
| **Trace the last epoch that a quorum has attested** | Chosen. The last attestations before a lull come after the signer's last block, so they cost one more entry, 100 ms later. |

Two histories pass for one if they have the same request, address and amount under the traced number, and the counts allow it. A signer that is more than about two million requests further can compare only the counts. The milestone makes each entry about 2 KB larger. Its cost in time was not measured.

At first every disk had to reach the entry's epoch. I had reasoned that this could stall a bare quorum, and guessed that it was too rare to matter. One of 59 seeds, 700000000018, did it: an emptied signer had decided an epoch with a block that reached nobody, and its peers needed it to decide that again. So the epoch now counts only until the signer is level with intact peers, and the trace is of what a quorum has attested, which any other quorum has.

## Smaller mends

- **A backup without its head** witnessed nothing, and was overwritten. The check now takes the newest whole entry that can be read. A restore still refuses it.
- **A known loss** was forgotten at a restart, which then bridged onto the damaged checkpoint. It is now a fact on the disk.
- **A restored signer saved before it sent,** so three slow stores lapsed after each restore, and a second loss ended in a veto. The rule against a bridge after the operators' word is for backups with epochs that the disk never had. A disk that was restored from that very entry has them all, and now bridges.
- **Five words beside three restored folders** ended the phase `restored`, though nobody could get level. The words now wait for a fourth folder, and health says so.
