# Two runs of one sender shared a list

**Found by** an independent tester of the clients, by reading. With different `--only`, the second run replaced the first one's list, and removed it when it ended.

**Cause.** The list was named for its sender alone.

**Fix.** A run locks its list until it ends, and a second takes the next free name. A finished run removes interrupted ones' lists if it had all their rows.

The first fix made the second run wait. A tester showed that it then timed out behind a run that awaited confirmations.

**Cost.** A lock file beside each list.

**Tests.** `TestASendersRunsSideBySideKeepTheirOwnLists`.
