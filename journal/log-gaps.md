# Gaps in the log of blocks

## The problem
One flipped bit anywhere in the log of blocks made a signer empty that log, and stop being a witness. With four such signers no four witnesses were left, and the group halted for good, though every block was whole on most disks. `TestAGroupOutlivesAFlippedBitInEachLogOfBlocks` showed all seven at "level with 0 of the 4 witnesses needed".

## What a signer must know of what it lost
| option | verdict |
|---|---|
| Correct the bit from the CRC | On paper. It mends no sector. |
| Stay a witness if a later block of its own is sound, once that block's history is fetched | On paper. It needs no new format, but says nothing about the last record, which holds the signer's last block. An idle group keeps that record last for days. |
| Testify to the most that it may have held | On paper. Nobody can deliver that, so after a restart of all nobody levels. |
| Keep bounds in the state | On paper. That is one more write in each round, and its sync is not the log's. |
| **Keep two bounds in the log's mark** | Chosen. The mark is another file, and was already written after each sync. So it costs 45 bytes in the same write, and covers the tail too. |

The bounds are the highest round of any block in the log, K, and the signer's own last round, N. K alone is not enough: it leaves open whether the signer signed K−1 or K, and if all seven abstain from those rounds, they may never get a quorum.

A signer with gaps makes no block and is no witness until its level, max(top+1, next), is at least K, and it either holds its block of round N or is past N. It doesn't ask for a quorum of round K itself, since the group may have stopped in the middle of that round.

## Why it is safe
The order needs two things of a signer that is not counted as a fault.

1. **It signs no round twice.** The note is raised before a block of its own is appended, so a mark that covers the block has its round. Blocks beyond the mark are read, and count as at any start. If the signer has its block of round N back, it is in the log again. If it is past N instead, that level is synced before it is a witness, and at each later start it abstains below the level.
2. **As a witness it claims no less than others rely on.** Levelling relies on two claims. A signer that signed round r holds a quorum of r−1: that block was in the log, so K ≥ r. A signer that became sound has executed the epoch e that it settled to. Either e came from history, which is another log, or blocks of round e+2 decided it, so K ≥ e+2.

Its level may still end one lower than before, if round K had a quorum, and it may have lost a peer's last block. Levelling relies on neither: in `forget.pml` no witness ever has the asker's last block, and with `GAPS` a signer drops to the very least that (2) gives. While it waits it says and signs nothing, like a slow signer. The model holds, and finds too many equivocators if a signer testifies with its gaps (`testify-with-gaps`) or has no N (`gaps-without-note`).

At first there was no way out through ordinary levelling, since three signers could take it together and each sign a twin. The price was that a signer whose last block was synced, never sent and then damaged stayed out until five others had passed that round. That was [too high](#giving-up-on-gaps).

| trap | what is done |
|---|---|
| After a power loss the mark is behind. Opening the log moves it to the end, before anybody has read the signer's blocks there, and damage is found only afterwards. | The bounds have a stamp of their own, with the extent that they hold for. It moves only in a run that has made a note. A gap beyond it makes the signer forget, as before. A run of 0.2.0 leaves it true in the same way. |
| A second damage, after the signer has got past the first without those blocks, would give lower bounds. | The state keeps the highest bounds that gaps ever had. |
| The search for the next record can find one that a liar or a requester put inside a block, and a start checks no signatures. | Such records must pass the checks of a block from a peer, and have a round of at most K. |
| A flipped bit in the mark | The second stamp repeats the first. Without the first, nothing at the end passes for a torn write. |
| An index that loses a key, or 0.2.0 on the same folder | The pending bounds are in the witness's own key, at a length that 0.2.0 reads as no witness. Whatever deletes that key ends the repair too. |

Damage beyond a stale mark still passes for a torn write. Closing that would take a second fsync in each round.

## Getting the blocks back
**A wrong guess: that peers must serve blocks from their logs**, since they drop ordered ones after 80 epochs. They needn't. Take the lowest missing block. A peer that has it in its log has all before it, so it has accepted it. Either it still holds it, or it has planned that far and offers history or a checkpoint. So no message is new, and 0.2.0 can help.

One thing was missing. Restored blocks beyond a gap waited for their parents like any others, and were given up after 10 s. They may be the only copies, so they now wait until their parents' places are settled.

A signer without a state serves no blocks, so a block that only such a signer has is out of reach until it has one again. Seed 1910028 halted that way, while a damaged certificate still made a signer wait for the group's next checkpoint.

## The checks
The simulation stops any number of signers, takes a run of blocks out of each log, and counts none of them as a fault. It leaves each block at two other signers. It models the salvage's result; the store's tests flip bits in real records, headers and marks.

| seeds | gaps | at the log's end | failed |
|---|---|---|---|
| 1920000 to 1920999, just before 76b284d | 59,999 | 15,488 | 2 |
| 1930000 to 1930399, at acc741b | 22,446 | 5,636 | 0 |

Both failures pass the cap on events in an idle spell, with liars that make twins, as [seed 1780050](speed-review.md) did. 1920518 had no gap. 1920350 had 47, and was not traced further.

| half of the rule left out | caught by |
|---|---|
| The level | 45 of 60 seeds |
| The signer's own last round | None of 60: while peers hold the block, levelling fetches it anyway. `TestASignerDoesNotSignAgainARoundThatDamageHasTaken` was written for it, and sees the twin. |

The model first tied each loss of blocks to a restart. Two at once then didn't finish in eight minutes. As separate steps, any number of signers can lose blocks while one at a time recovers from a restart, in 2,823,904 states at 3-of-4. Larger groups are not checked: without plain restarts, the 3-of-5 search never reaches a loss that lowers an intact signer's level.

## What a review found
| fault | how it showed | mend |
|---|---|---|
| What fills a gap is stored after the blocks beyond it. At the next start one of those lacked a liar's twin, in a place that only the filling settled. It waited for a certificate, with everything after it, while the signer was a witness. | Seed 1550297, of 600 new ones: a signer that had signed round 145 testified to level 139 | A stored block needed its parent's place only settled when it was restored. It now needs no more while it waits, so the order of the log doesn't matter. |
| The salvage of history took a low key after a gap to show that nothing needed was lost. But a checkpoint's certificate has that key, and follows later epochs. So a signer could lose epochs that it had only replayed, and stay a witness. | By reading, and then a test of the store | History's mark has bounds too, and any damage there is a gap, up to the level after the last epoch. |
| One flipped bit in each history's last record left no witness, though the blocks gave that epoch again. | `TestAGroupOutlivesAFlippedBitInEachHistory` halted | The same. |
| Records that were found by searching history were believed, though a payload can hold one. A start checks no signature in them. | By reading | They are dropped. That is the rest of one 4 MiB file, which the blocks or a peer give again. |

Telling certificates from epochs would have mended only the second. Seed 1920350 has nothing to do with gaps: all honest signers were ready when the idle spell began, and the two copies of each liar kept the rounds going.

## A crash in the salvage
The outside check killed all seven, flipped bits in their logs, and did both again half a second later (seeds 62 and 63, with `--fault-length 1s`). Those that died between the salvage and their first note were no witnesses afterwards, and the group halted. The simulation models only a salvage's result, and no test of the store had crashed one.

`salvage_crash_test.go` now ends a start at each of its writes, with and without a power loss, damages the folder again, and starts it. That and a reading of the path gave these, all mended in d72dff9:

| fault | cost | mend | crashes that fail without it |
|---|---|---|---|
| The rebuilt log had no note, and so no bounds | The halt | The salvage makes the note. | 169 |
| The bounds were in one batch of the state, and nothing else showed the loss after the swap | **A witness that may have forgotten its block**, if that batch is damaged next | The index is flushed before the swap, so two files have them. | 137 |
| Between the swap's renames the part is missing, and the next salvage began by deleting both copies | A whole log, or the state, with no further damage | The old folder is put back, but only if the fresh one is beside it. Alone, it may be long out of date. | 3 |
| The last 64 KiB of a rebuilt log could be one pack | One bit took many rounds, or all of a short log | A rebuilt log has no packs. | 169 |
| A start didn't sync the swap of a run that had died | Later blocks, at a power loss | It syncs that folder. | None: opening Pebble probably syncs it too, which is no promise |
| New gaps took their earlier bounds from one key, which a damaged index can lose | Lower bounds | The pending ones count too. | It has its own test |

**A wrong guess: that copying the old mark's bounds would do.** After a power loss the signer's last block may lie beyond the old mark, and the new mark covers it. With the old note, losing that block next would let the signer sign its round again.

| the note for records beyond the old mark | verdict |
|---|---|
| Leave them outside the bounds | On paper. Damage there makes the signer forget, and that is all it wrote in the write-back delay. |
| Take every block for its own | On paper. All seven could then abstain from the last round. |
| **Ask the owner which are its own** | Chosen. It is exact, and only blocks above the old note are decoded. |

One more signer of seed 63 kept its gaps. Its folder had the note 1599, and no folder had its block of that round. That is the price named above, and it ends when the others pass the round.

**What is left.** A start after a power loss moves the mark's first stamp before it has made a note. If it dies in between, and a record beyond the second stamp is damaged next, the signer is no witness.

## Giving up on gaps
In seed 65 of the outside check, five signers were up, and one kept its gaps for 60 s, until a sixth came. An emptied disk would have done better. Its logs show the bound 2299, and a peer with the same bound made up for its gaps at once. So the level was within reach, and what it lacked was its own last block. `TestFiveSignersPayThoughOneHasLostItsLastBlock` stalled in the same way. The five need that signer's block in that round, so no mend can avoid the twin.

| when to level as an emptied disk | verdict |
|---|---|
| Never | The stall. The manual's remedy, to empty the disk, signs the same twin. |
| As soon as four intact peers match | On paper. It races the repair, and makes faults of signers that a fifth peer was about to help. |
| After 3 s at one frontier | On paper. An idle group of seven stands still too, and its next request would have passed the round. |
| **The same, and only while a round has begun or too few peers can run one** | Chosen. The second half is for peers that have restarted: they can't level without this signer, and so begin no round. |

Giving up is one write, of `Provisional` over the bounds, after the logs are synced. From there the signer is in the state that a salvage without bounds leads to, so `forget.pml` has it as a lost disk, and is unchanged.

**What it costs.** Damage alone could never make a signer equivocate, and now it can. Two liars and one such signer are three faults, and so are three such signers. The wait is no defence against someone who controls the network, and peers' word on whether they are able is not checked. Both only keep it rare.

The simulation's progress check used to skip any quorum that lacked a lost block. It now allows one member that lacks one or is unsound.

| seeds | gave up | failed |
|---|---|---|
| 1940000 to 1940199 | 0 | 1940113, a storm of bad pages that fails alike without this change. Not traced. |
| 1941000 to 1941249, with `loseBlocks` changed for the run to take any block from a signer that the fault model had room for | 1 | None |

So seeds hardly reach this path, and it rests on the four tests in `lost_block_test.go`.

## The rule as it stands

After each sync, a log's *sync mark*, the file `SYNCED` beside it, says how much is synced. For the log of blocks it also has two bounds: the highest round of any block, and the signer's own last round. A signer that has lost records makes no block and is not intact until both of these hold:

- It has a quorum's blocks of the round before the highest, or has decided that round.
- It has its own last block, or is past that round.

It then signs no round twice, and can tell its peers of all that its own blocks rested on. So it is none of the two faults, and all seven can have gaps at once, even in their last records. The blocks after a gap wait in memory, while the signer fetches the missing ones or replays their epochs. Any peer can supply those, intact or not.

The newest blocks may be at no peer yet. So the records of about the last 16 syncs, or 256 KiB if that is more, are kept a second time, in the mark's file, and a signer also syncs its peers' blocks 100 ms after the rounds come to rest.

If no copy of a block is in reach, the signer stays out until a holder is back, or the others have passed its round. It waits even if the group needs it: to sign that round again would make it one more fault. See the [runbook](../docs/runbook.md#signers-that-wait).

- History's sync mark bounds its epochs likewise. After damage there, the signer waits until it has a quorum's blocks of the last one's round, or has decided it.
- A block that is found by searching past damage is kept only if its signatures hold.
- Each sync is two fsyncs in a row: the records, and then the mark. Only then is anything sent or counted, so what lies beyond the mark can be dropped as a torn write. The state and the ledger node have such a mark too.
