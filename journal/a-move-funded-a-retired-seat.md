# A move funded a retired seat, and a sweep forgot earlier retirements

**Found by** a reviewer of [the earlier fix](a-successor-seated-a-retired-identity.md).

**How it showed.** A salvage's move paid a successor whose charter had a leaver's old card. A sweep did too, if an earlier group than its own had retired that card.

**Cause.** The move didn't look, since a later move must reach a successor whose charter can't change. The sweep knew only its own chain of eras.

**Fix.** The move goes by the successor's present members, so replacing the member is a way out. Both commands take the last committee of every earlier group: from a roll call if it runs, and from its files if it has ended. They refuse if a group is in no directory, until the operator names a folder or says that it has ended.

| option | verdict |
|---|---|
| The handover and the charter carry all retired identities on | On paper. It needs no flag. But no back end of 0.7.0 could read that charter, and the groups that exist lack the list. |

**Cost.** From the second succession on, each voter gives a flag, unless a directory lists the earlier groups.

**Tests.** `after-changes.txtar` and `succession-after-changes.txtar`.
