# A salvage without records let the successor pay a refused id

**Found by** our own review, after [the first mends](salvage-unknown-fates.md).

**How it showed.** A folder from before a refusal explains every payment on the ledger, so the salvage asked for nothing. The refused id was new to the successor, and a replayed queue had it paid.

**Cause.** Records were required only of a folder that was seen to be behind. No folder can show that it isn't.

**Fix.** `succession salvage` always needs every requester's records. `succession check` does not, so that an operator who lacks them can still vouch for its folder.

**Tests.** `TestAFolderThatExplainsEveryPaymentNeedsTheRecordsToo` and `test/cli/halted.txtar`.

**Cost.** No handover until each requester has answered. A header alone stands for one that has no records, and its forgotten refusals are then lost on the operator's word.

## Why no salvage goes without them

That breaks the runbook of 0.3.0 even where nothing was restored, so we looked for a safe exception, by argument, and found none.

Take a group that is backed up, and then robbed. Take another that is backed up, refuses an id, is restored, and is then robbed. A refusal moves no coin, so both have the same folders, stored halts and ledger. A salvage that goes on for the first goes on for the second. Damage in place of the theft changes nothing.

| idea | why not |
|---|---|
| Trust a folder that halted on a theft, or has read the whole ledger | A restored one does both. |
| Trust several folders that agree | They may all be restored, which is one of the reasons for a salvage. |
| Trust the time of the folder's last epoch | An idle group has a gap too, and a restored one has later epochs. |
| The successor holds ids whose fate is unknown | Nothing marks them. A forgotten id looks like a new one, so it would hold every request, until the same records came. |
| The successor refuses them by the old policy | A refusal also depends on the funds and the volume of its moment. |
| The requester gets a new name or key | Its back end signs the same queue with that. |

Only people know that nothing was restored, and a header alone already says so. The runbook now tells when that is enough. The funds never wait for the records: the successor's address doesn't depend on the handover, so they can move first.

The three earlier cases that salvage without records pass on real processes once they give them: a theft, a second founding, and a passphrase under systemd.
