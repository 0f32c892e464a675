# A sound start said `no-quorum` for a moment

**Found by** `TestAnIdleGroupNoticesThatItsPeersHaveStopped`, which failed 15 runs of 40 after 881f759, and none before.

**Cause.** That commit has a signer [leave `ready` at once](ready-after-a-short-cut.md) when it hears no peer. But the links report a change only at their next tick, and messages don't wait for that. So a starting signer could get level while it still took all its links for down, and logged a lost quorum.

**Fix.** The signer counts as deaf only until a message comes. The test was right, and is unchanged.

**Test.** `TestASignerThatGetsMessagesDoesNotSayThatItHearsNobody` fails without the fix. The first test then passed 60 runs of 60.

**Cost.** None.
