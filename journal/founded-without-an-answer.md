# A spent treasury was founded again while the ledger was down

**Found by** an independent tester of the operator's tools, at 36f56d3.

**How it showed.** Five hosts started with `--found` on empty folders before the ledger. They became `ready`, and called a confirmed id `unknown`.

**Cause.** The guard dropped the feed's error and gave up after 5 s, so silence and a long history both read as "no spend". `quorate init` used the same guard.

**Fix.** Only a feed that was read to its end shows that there is no spend. Until then founding waits, and logs why. I looked for the same mistake in the other guards that ask the ledger or a disk: minting a fleet's opening, `charter create --ledger`, the audit and salvage all stop on an error. The ledger's client now marks silence with `remote.ErrNoAnswer`.

Waiting made a second find worse, by another tester: `fleet start --found` founded every group of a host before it started any, so one late ledger node held up them all. Each group is now founded beside the running ones, with one import at a time.

**Tests.** `TestAGroupIsFoundedOnlyOnce` and `TestAGroupThatWaitsToBeFoundedHoldsUpNoOther`. Both testers' cases pass on real processes. `test/cli/formats.txtar` ran `init` with no ledger, and now starts one.

**Cost.** No group can be founded before its ledger node answers.
