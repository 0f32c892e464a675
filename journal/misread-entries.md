# A damaged index missed deposits in silence

**Found** by an independent review of the design. An index that had lost Pebble's `marker.manifest.*` kept its position and forgot its addresses. Once three signers were so, a buried deposit never arrived, and health passed.

**Cause.** Pebble began a new database, and replayed the old log into it. Beyond that one file, nothing compared a signer's reading with its group's: a block's last entry has the block's hash, whatever its events.

**Fix.**

- A folder with no manifest is emptied. Emptying removes the marker first.
- A missing block, entry or spend below the head is damage.
- A block must match its merkle root and its witness commitment, and repeat no transaction. Witnesses matter, since an input without one is not looked up.
- The plan sums up each applied entry, and the poller compares that with the index. The first difference has it scan again. Any later one, or the same again, is the stall `misread`.

The comparison is in the adapter, not the follower. The first three reports win, so the other signers often read an entry after it was applied. The index has it whenever asked, and again after the new scan. The sum leaves out origins and hops, which are labels.

**Cost.** A signer can't tell who is wrong. If three bad indexes win, the sound signers all scan again, and payments wait for that. A restart clears `misread`, and nothing finds a deposit that was missed under 0.5.0.

`BenchmarkFullBlock` with 100,000 addresses took 193 to 386 ms a block, and 197 to 441 before, on a shared machine. The new checks are within that noise.

**Tests.** `TestAnIndexWithoutItsMarkerStillFindsDeposits`, `TestWhatIsMissingBelowTheHeadIsDamage`, `TestADamagedBlockIsNotScanned` and `TestAnIndexThatDiffersFromItsGroupIsDerivedAgainOnce`. On btcd, `TestAnIndexThatMissesADepositIsDerivedAgain` and `TestHealthFailsOnceTheGroupHasMissedADeposit`.
