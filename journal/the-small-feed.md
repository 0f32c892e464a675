# The simulation's own limits failed its seeds

## The feed

**Cause.** In every fifth seed a signer keeps 2 of the ledger's entries, where the program keeps 4,096. The order then applies 2 in a commit's time, while the miners add up to a thousand a second. Reads rightly waited for that backlog, and missed limits that are meant for the program. Such a run ended there, so its later checks never ran.

**Fix** (`sim/feed.go`). Once a timed wait has lasted a second, and the order has applied more than a small feed in it, signers get the program's room until the wait ends. No limit has changed, and that second counts. Signers that a full feed stops never earn the room.

| other way | why not |
|---|---|
| Allow time for the backlog | It would excuse a slow product too. |
| Draw the room in proportion to the ledger's pace | Few runs would overflow it. |
| Have the miners wait for the order | No long backlog would occur. |

**Result.** At 484968c6, twelve seeds that failed pass with this change alone: 450031930095, 450031930125, 450031930130, 450031700560, 795031930005, and the seven in [this table](fourteen-seeds.md).

**Is it as strict?** I planted a bug that only a small feed shows: such a signer never reads skimmed entries again. Of 50 seeds, 30 fail with no widening, and 26 with it. My first version gave the room after exactly 2 entries, which takes no second reading, and only 8 failed.

**Cost.** A setter in `replica` that only the simulation calls. A fault that needs a full feed for the whole of a long wait is now left to `feed_test.go`.

## Health

A collector shuns a signer after a bad signature, and health names that signer for a minute. The check came after 20 s of silence. If a former liar is still named for its signatures, the run checks all else at once, waits out that minute, and checks everything. Seed 1100031700166 fails at 8c9610c5, and passes there with this change.
