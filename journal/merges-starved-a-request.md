# Merges starved a request that was held for volume

**Found by** independent testers of the plan and of recorded histories.

**How it showed.** Under steady deposits, an approved request for 98% of the volume limit stayed held for ten windows. All new ones were refused meanwhile.

**Cause.** Merges wait for served requests, but not for held ones, and their fees kept a part of each window in use.

**Fix.** Under plan 6, no merge is planned while a held request waits for volume. Small coins pile up for that long.

**Test.** `TestMergesLeaveAHeldRequestItsVolume`.
