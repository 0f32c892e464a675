# One flipped bit stopped five connected signers

**Found by** independent testers of the disks and of the order. With two signers down, a flipped bit in a signer's last block stopped the other five until a sixth came. So did one in a parent of that block, if its author was down and had told nobody else.

**Cause.** The newest blocks were on one running disk only. Peers kept the last round's blocks in a buffer for as long as the group was idle, and a block that had not left had no other holder at all. [Giving up](giving-up.md) had hidden the first case, at the price of safety.

**Fix.** Don't lose the block.

- The log of blocks writes each sync's records again, in a ring in its mark's file. A salvage takes from there what it can't find in the log, under the checks for any record that was searched for.
- A signer syncs 100 ms after its last new block, if no block of its own has done so.
- Where no copy is left, health names the round and the unheard peers, and the runbook has the steps.

| other place for the copy | why not |
|---|---|
| The same log | A bad sector or a zeroed tail takes both, and a sync's records are one pack. |
| A file of the signer's, never synced | It is lost with the power, which is when tails are damaged. Written before the log, it could also bring back a block that the signer had rightly forgotten, as a twin. |
| The state | A third fsync in each round. |

A copy is written only after the log's own sync, so it holds nothing that a crash could have dropped. Releases that don't know of copies read only the start of the file.

**Tests.** `TestFiveSignersPayThoughOneHasLostOneCopyOfItsLastBlock` and `...AParentOfItsLastBlock` pass. They now damage the log's record alone, as one flipped bit does; the tests of waiting lose both copies. `TestBlocksAreSyncedWhenTheRoundsComeToRest` loses both as well. The store has `TestTheLastSyncsOfTheLogOfBlocksOutlastItsEndReadingAsZeros`. Each fails without its half of the fix. `TestEmptyingOneOfThreeWaitingSignersFreesTheGroup` plays the runbook.

**Cost.** Blocks are written twice, with one more write and no more fsyncs in a round. Each idle spell begins with one sync. The mark's file grows to what 16 syncs hold, and at most to about 12 MiB.

**What is left.** The copy covers about 16 rounds, or [256 KiB](bounds-without-integrity.md). Damage to both copies, or to older blocks that only absent signers have, is still a wait.

A second reader found that sparing the second copy had made `TestFiveSignersPayThoughOneHasLostItsLastBlock` milder. It has its old fault again, and is expected to fail. The milder case is a test of its own. The same goes for `...AParentOfItsLastBlock`.
