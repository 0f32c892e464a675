# A salvage without records let the successor pay a refused id

**Found by** our own review, after [the first mends](salvage-unknown-fates.md).

**How it showed.** A folder from before a refusal explains every payment on the ledger, so the salvage asked for nothing. The refused id was new to the successor, and a replayed queue had it paid.

**Cause.** Records were required only of a folder that was seen to be behind. No folder can show that it isn't.

**Fix.** `succession salvage` always needs every requester's records. `succession check` does not, so that an operator who lacks them can still vouch for its folder.

**Tests.** `TestAFolderThatExplainsEveryPaymentNeedsTheRecordsToo` and `test/cli/halted.txtar`.

**Cost.** No handover until each requester has answered. A header alone stands for one that has no records, and its forgotten refusals are then lost on the operator's word.
