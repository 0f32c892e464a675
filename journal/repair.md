# Repair a damaged page, and keep the disk

## The problem
Any damage made a signer set its whole disk aside, and nothing read old pages. So bad bits gathered unseen, until a copy for one empty disk met them at each peer in turn. With one flipped bit on each of six disks, the empty signer of 0.2.0 still had no state after a minute (`TestACopyIsTakenFromDisksWithOneBadBitEach`).

## Where the good bytes come from
| option | verdict |
|---|---|
| Copy a peer's checkpoint, counting damaged segments as missing | Kept as the fallback. Each repair would fetch a whole manifest, and installing it fails the open calls. It is needed when the peers have overwritten the page. |
| A new message that asks for a segment by its hash | On paper only. 0.2.0 could not answer it. |
| **Ask for the segment with the queries of a copy, and check it against the signer's own manifest** | Chosen. It needs no certificate from the peer, no new message and no new format. |

**A wrong guess: that a segment is the unit.** In the first version a server left out a damaged segment. The test still failed three times in three: its six bits all lay in one segment, since 64 pages hold thousands of records. No peer had that segment whole. Now a server sends the pages that it can read, and the signer takes only those that it lacks. That also lets a peer at another checkpoint help.

The same mistake came back at the start. A replayed batch has one checksum, so a flipped bit gives a page that reads well and is wrong, and nothing says which. All seven then had a different wrong page in one segment. `patch` now tries the choices among the pages that differ from the peer's, until the segment's hash matches: all 256 for up to eight, and one at a time beyond that. The hints hold each page's hash, but only for full segments, so they weren't used.

## What the plan does meanwhile
The plan can't go on from half an epoch, and the replica may not block. The options, of which only the last was built:

- Stop and open the folder again. The start plans the same epoch, so it must cope with the bad page anyway.
- Undo the epoch, as a forecast does. The order and the chain have moved too, and a trial can't be undone past a merge of the ids.
- **Drop the state in memory, and load it again after the repair**, as a copy does. The server of segments keeps running, so signers that are all stuck repair each other.

A client's read changes nothing, so it only fails.

The signer stays a witness because its logs are untouched and it takes no copy older than its own checkpoint. The first version read that epoch from the certificate or from the order's progress. The simulation damaged both, or the progress before any certificate existed, and groups ran out of witnesses (seed 1000024 at the time). The epoch now has a small key of its own, in the index.

## Damage that no key confines
| part | choice |
|---|---|
| Pebble's index | It is copied around the bad blocks, whose ends are found by bisecting the keys, and the latest unbroken run of volumes is replayed on top. Dropping the table would lose all of a small state. |
| A synced batch at the start | Applied if it still parses, but only to keys that the certificate covers. Correcting one bit from the CRC would mend no sector, and could mend it wrongly. |
| History | Only the epochs after the checkpoint matter, and the signer [makes up for those](log-gaps.md#what-a-review-found) as for lost blocks. |
| The log of blocks | At first it was emptied, since the lost record may be the signer's own block. Four such signers halted the group, so it now [keeps the rest](log-gaps.md). |

After the first two, the whole state is compared with the certified manifest before anything reads it.

## 0.2.0 as a source
It gives up its disk when it meets damage, so a scrub that asked such peers could start the very cascade that it is there to prevent. They are asked only while the signer is suspended.

## The simulation
900 seeds damaged 455,476 values and repaired 33,687 segments, counted in the processes that were running at the end of each storm. Earlier sweeps found the lost witnesses, and bad pages that were met after the repair's turn in `Advance`, or while it failed the open calls.

They also found the limit of the promise. "Each page is whole somewhere" must hold for one checkpoint. Two signers at different checkpoints can each lose the only copy of a page that has changed between them, and then neither state can be completed. The one failure among the 900 looks like that kind: a 2-of-3 group with a liar lost the certificate of its first state. The fault then struck only what other honest signers held: see [below](#states-at-different-checkpoints).

## What a review found
| fault | how it showed | mend |
|---|---|---|
| A later batch of the replay deleted the flag that asks for an audit, so a wrong page was used | A signer diverged in the outside check | The flags are set after the replay. Until then the index's end stays before the damage, so a crash meets it again. |
| A flip in a batch's header or framing set the disk aside | The same check | A header with one bad field is rebuilt: each change's end is tried as the batch's. A batch that doesn't parse is passed over, and the state audited. |
| The key with the state's epoch was stale after a copy, while the blocks behind it went | A new check, in seed 23 of the first 40 | It is written before each pruning, in a batch of its own. So one lost batch can't hide that the state went back. With a second damaged one, the signer is no witness. |
| Suspending dropped the mender's next query, and replies to peers | Seed 1000022, once progress was checked during damage: one page a second | Catch-up traffic is kept. |

The rule "a replay never clears the flag" was tried on paper. The owner's deletion is replayed until the index is flushed, so every start would audit the whole state again.

A header with several bad fields, as from a lost sector, still sets the disk aside. Searching for the next header could find one that a requester had put in a page.

## What further seeds found
| fault | how it showed | mend |
|---|---|---|
| The rest of `Advance` ran on an epoch that a bad page had cut short | An assert in the follower, in seed 812346 with the vouched rule | The steps run in one list, which ends at the first error. So do the loops inside them. |
| A bad value hid a disk that failed next, since only the first error was kept and that one is outlived | A write to a nil map, in seed 811338 with that rule. A failed sync could have been lost in the same way. | Any error that is no sign of damage takes its place. |
| A bad page in a forecast was noticed only at the next epoch | Seed 1790027 suspended after the page was whole again | The forecast's error counts at once. |
| A peer counted as 0.2.0 until a newer block of its own was ordered | Seed 1780194, whose order stood still | Its latest accepted block counts too. |
| A checkpoint kept the blocks that peers needed when it was taken | Seed 41149 at 6d14b94 had no certificate for about 150 epochs, and kept all blocks | It keeps what a start from it reads. |

The last had been taken for a need of the protocol, and the simulation's bound allowed for the longest turn, every replayed epoch and 16 more. But a start never reads those blocks, and peers get them from memory. The bound is now the depth and 64 rounds, with no allowance.

Three of about 3,800 further seeds still left damage: 1790155, 1810156 and 930634. The next section has their causes.

## States at different checkpoints
**A wrong guess: that 1790155 and 1810156 were the limit described above.** A dump of each disk, with the holders of each bad page, showed something simpler. In both, the signer with the latest checkpoint had no bad page at all. It had lost its certificate, which made its state a partial copy that it could neither use nor offer. The others needed that state, and it needed one that was no older. The one failure among the first 900 had also lost a certificate.

| option for a lost certificate | verdict |
|---|---|
| A second copy | On paper only. It is another large value, written next to the first, and both can be bad by the next start. |
| **Repeat the proof without its signatures** | Chosen. It takes under 200 bytes, so it lies in the index, under the key that held the epoch. The signatures are for peers: a signer can trust a head that it stored itself, if the manifest still has that summary. It goes on, and attestations give it a new certificate. |

The limit was real all the same: with six signers' pages all bad and one whole state two checkpoints back, the group stood still.

| option for an older whole state | verdict |
|---|---|
| A stuck signer takes the older checkpoint and replays | On paper only. Its state would go back while its blocks are gone, so it must not count as a witness until it is forward again, across restarts. Every stuck signer would replay. |
| Keep history until enough members hold a whole later checkpoint | Nobody knows that a checkpoint is whole until the scrub has read it. History is already kept for any member that hasn't attested the checkpoint. |
| Serve blocks from a stuck signer's log | They reach only about 320 rounds behind a checkpoint, and checkpoints are up to 512 apart. |
| **A stuck signer serves its history** | Chosen. The whole signer replays as any laggard does, and the others mend from it or copy it. No state goes back, and no message is new. |

That was not enough in one of the first 100 seeds with the new fault (2000082). The whole signer replayed to the checkpoint and never stored it, since the certificate's statements were of later epochs, which nobody could serve. It now asks a stuck peer for that certificate, with the query that begins a copy. That also covers a signer that decided the epoch from blocks, and so asks for no history.

**930634 was a liar that answered rightly.** The mender kept a peer while its answers were right, and its patience grew with each late one, up to 16 s. The liar took 15 s for each segment, and the honest peers were never asked. Now another peer joins in every 300 ms while damage is left. Progress doesn't put that off, or a liar could give one segment in each 299 ms. In the directed test, one of nine segments was mended after a second before, and all nine are now.

With these changes and the faults as they were, all three seeds passed. The faults were then widened, so those seeds now play other histories, and `mend_test.go` keeps the cases. The certificate is struck at every signer, whoever else has one. Some storms end with a power loss and the loss of every page that has changed since the oldest checkpoint from which history leads on. Two further widenings were tried and taken back:

- Striking every signer's staged segments. The check of promise 3 then can't read a state that waits for such a segment (seeds 1900005 and 1900107 at the time).
- Watching a quorum in which no certificate can be read. With both sources' certificates struck every few milliseconds, an empty disk got no offer for 5 s (seed 1900001).

Of 1,300 further seeds, 665 had bad pages throughout and 96 lost all new pages. None left damage. Seed 1910626 failed otherwise: a liar's twins kept the idle group running rounds until the run's events were used up.

**What is left.** If the only whole state is on a disk that went back in time, or at a member that was away for so long that no history was kept for it, the epochs between may be on no disk. Signers at different checkpoints that each lose a page which changed between them have no whole state to start from. So the fault still strikes single pages only where peers hold them.

## Four seeds of the last sweeps
| seed | needs liars | cause | outcome |
|---|---|---|---|
| 3015024 at fe0bb68: a page had 29 items, not 30 | Yes | The simulation. A reformed liar took its second copy's disk, and that machine kept it too. A power loss there took unsynced writes from under the running process. | The copy keeps a clone. No honest signer ever shared a disk. |
| 3006170 at fe0bb68: never silent | Twins, which an old disk can make too | A block with news lay behind a place that a twin had settled. Every signer had linked it, so none referenced it again, and each waited for it: one round in each idle delay until the floor passed it, 256 rounds on. | A block no longer counts once the signer's block that linked it is settled. |
| 3019528 at fe0bb68: a read missed promise 5 | Yes, and two signers down | A chain of anchors | Left |
| 2500378 at c634dd2: no progress in 30 s | No | Pages went bad faster than they were found | Left |

**Wrong guesses for 3015024: the redone forecast, and the repair across checkpoints.** The error did come in a forecast, but the seed damages no page. A trace showed the right page at the start and its previous version 97 ms later, with a power loss at the other machine in between.

**3006170.** The other mend, on paper only, was to reference such a block again. That changes what the allowances bound, and fails for a twin, which no signer references. An urgent block behind a twin still keeps rounds going until the floor passes it. So does a signer's own block of its present run, whose news it must then propose again.

**3019528 had little to do with the copy.** Signers 5 and 6 were down, and liar 7's twins kept its slot open in nearly every round. Slots are tried in the members' order, so the liar's came first among those not skipped in three rounds of ten, and such rounds follow each other at the anchors' step of three. Epochs then waited for up to 14 rounds of 130 ms, where 3 is usual. One such wait fell in the settling, one in the first read, which timed out at three signers, and one in their second. Payments went on. The seed plays otherwise on later commits, but the rule is the same. Another order of slots would change what is decided, so it needs all signers to switch together.

**2500378.** A 2-of-3 group needs all three. For 28 s, two of them were each struck about 175 times in some 40 values, and each suspended about 70 times. A load stops at its first bad page, so each suspension finds one, and mending it took about 0.3 s. The next epoch read many of the pool's pages, and the three never all got through it together. No wrong state was seen, and the stall needs the damage to go on. The mend would be to look for more damage while suspended, and fetch it together. That costs reads of a state of any size, and wasn't built. The seed still fails.

## The scrub
`Replica.Scrub` is one step of a given size, with no pace of its own, so that whoever owns background work can drive it. The signer takes half a MiB four times a second, through the pool that serves copies. Its cost to payments has not been measured. It reads through the kernel's cache, so it may miss damage under a page that stays cached.

## Each kind of damage

| damaged | what the signer does | still intact |
|---|---|---|
| a page of the state | Fetches its segment from any peer, and from one more after each 300 ms, and checks the result against its own manifest. The peer may be at another checkpoint, or have other bad pages in that segment. If no peer has that page any more, it copies what differs in a later checkpoint. If none has it yet, a peer with an older state derives it. | yes |
| the checkpoint's certificate | Writes it again, from memory or from the superblock. If that is lost too, it goes on from the checkpoint's head, and makes a new certificate from its logs or its peers' attestations. Until then nobody can copy its state. | yes |
| the index, its list of tables, the state's sync mark, a volume's file, or a write that the start replays | Rebuilds the index from what can be read of its tables and the volumes, checks the whole state against its certificate, and fetches what differs. | yes; if the state has gone back, once it has [made up for that](../docs/protocol.md#damage) |
| history | Serves none from there. A start keeps the epochs after its checkpoint, except those that follow the damage in its file, and [makes up for the rest](../docs/protocol.md#damage). | once it is back at its last epoch, with any peer's help |
| the log of blocks | Keeps every record that it can read, and [makes up for the gaps](../docs/protocol.md#damage) from its peers. | once it has, with any peer's help |
| either log's sync mark | Takes it from the file's second sector, or from the copy that each sync puts after the log's last record, if the records' lengths lead there. | yes |
| all copies of that mark, or records that it doesn't bound | Keeps what it can read, and makes up for the gaps that it knows of. It may have forgotten a block that it signed, or an epoch, so it then levels as an empty disk does. | not until it is level again |
| every copy of the superblock, or anything else | Moves the data to `damaged/` in its folder, and continues as an empty disk. | likewise |

A sector that fails to be read with EIO counts as damaged. A failed write stops the signer, and so does a read that fails only now and then.

A repair deletes nothing. The files that it replaces [are kept](../docs/runbook.md#a-lost-or-damaged-disk) until the signer is whole, and a start deletes a table that the index doesn't list only if the volumes hold all that was in it.

A signer with a bad page goes on working. A client's read of that page gets `unavailable`, and the client asks another signer. If the plan needs the page, the signer stops planning until it has it, and then recovers as after a restart. Meanwhile it looks for more damage, at 20 MiB a second.

It serves its other pages throughout, so a copy takes each segment from whichever peer has it whole. It also serves its history and its certificate, so a peer that lags reaches the same checkpoint and gives the page back. That needs the [history](../docs/protocol.md#recovery) to be kept: there may be none for a peer that was away for long, or whose disk went back in time.

The *scrub* compares every segment with the manifest, at up to 2 MiB a second. It keeps its place across restarts, and rests for six hours after a pass. Each pass ends by reading the log of blocks, and the history after the checkpoint.

## What a repair leaves on the disk

| in the group's data folder | holds | goes |
|---|---|---|
| `current/replaced/` | The files that a repair has rebuilt, as they were. They can take as much disk as the state. If `current` is a mount or link, `replaced/` lies beside it. | At the scrub's next step after the signer is ready, intact and undamaged |
| `damaged/`, `damaged.2/` and so on | Each whole disk that the signer has set aside | When you delete it. Do that only once the group is well, and its audit passes. |

## Folders that were rolled back

A disk image that is rolled back can't tell that it is old. Nor can an original folder that is put back after its copy has run. With three or more, the group halts if it has forgotten a payment. Otherwise it may go on without its last requests, refusals and changes of rules. If a signer on such a folder stays up when the newer disks are put back, it stands still, an empty signer can follow it, and a liar can use its blocks to stop a sound one.
