# A page from plan 6 split a group under plan 7

**Found by** a reviewer, in the plan with a restart imitated.

**How it showed.** Past request 2^28, two signers that agreed under plan 6 stored different pages at their first save under plan 7, if only one had restarted. They also differed after a later burst. Three such signers stop a group.

**Cause.** Plans up to 6 left the page for a line's end behind when the line emptied. Plan 7 deletes it only if the queue in memory remembers it.

**Options.**

| option | result |
|---|---|
| Delete at every save, under any plan | Upgraded signers differ from the others. Not built. |
| Delete at every save under plan 8 | The reviewer tried it: an account that was woken under plan 7 is saved under 7 by one signer and under 8 by another, and the stores differed. |
| Delete at every save after a wake under plan 8 | Equal stores, but a deletion for each kind of line at every save, for ever. |
| Delete at the first wake under plan 8 since the account was loaded | Chosen. The deletions change nothing the second time, so it doesn't matter that signers load at different times. |

Groups that were founded under plan 7 or later, or that have fewer than 2^28 requests, skip the deletions. A save goes by the plan of the account's last wake.

**What remains.** Plans 6 and 7 must store what their releases do, so a group stays exposed until plan 8 begins.

**Test.** `TestOldGroupsStoreTheSameWheneverTheySaveOrRestart`.
