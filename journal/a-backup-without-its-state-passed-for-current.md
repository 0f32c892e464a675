# A backup that had lost its state passed for current

**Found by** testers, in two ways. A restarted signer went on from a checkpoint whose segments were gone. And a bucket that was emptied during a long save went unnoticed until the save ended. Both times health passed and requests were confirmed, while no backup could be restored.

**Cause.** A run looked only for the entries and the root before it bridged. The checks for losses shared a lane with the save. A sweep also counted as a full check, though it listed only the entries, and the save's own listing was from its start.

**Fix.** Before it bridges, a run reads the checkpoint's manifest, and finds every object in a listing. The checks have a lane of their own, and cover a bridged checkpoint too. A sweep makes the full check before it deletes anything. It waits for a check that is under way, which could otherwise miss the objects of the checkpoint before.

Going by the catalog alone would be cheaper, but it lacks the segments that are in no pack.

**Cost.** A start reads the manifest's branches, 16 objects at a time, and lists the state. Each save lists the state once more. Neither was timed on a large state.

**Tests.** `TestARestartCountsOnNoStateThatHasLostAnObject`, `TestALongSaveDoesNotHideAnEmptiedStore`, `TestASaveThatHasLostAnObjectIsNoticedBeforeItsSweep` and `TestASweepDeletesNothingThatASlowCheckLooksFor`.
