# A redirected sweep arrived as new money

**Found by** an independent tester of successions.

**How it showed.** A was succeeded by B, and B by C. A's sweep was redirected to C, as it must be before B stops. A late deposit was then `outside` at both A and C, so a back end could credit it twice.

**Cause.** A charter named only the last predecessor, and both ledgers go by that to give a deposit its origin.

**Fix.** A handover carries the addresses that its group's charter names, and the successor's charter has them as `earlier`. Coins from any of them have the origin `predecessor`.

| option | verdict |
|---|---|
| Call whatever has a sweep's sequence `predecessor` | Another group's retired treasury brings new money, which would never be credited. |
| Take the groups from the directory | Signers must agree on an origin, and their directories needn't. |
| List them in the charter | Chosen. No running group's origins change. |

**Cost.** A successor's export differs from that of 0.5.0, and only this release's clients read the next charter. A charter that is founded already can't be mended, and hands on only its own predecessor.

**Test.** `test/cli/redirected-sweep.txtar`, which was an expected failure.
