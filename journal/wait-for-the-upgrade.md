# Three or four upgraded signers let an earlier one pay

**Found by** the first fix of [the resume](resume-during-an-upgrade.md), which left it open. A reader of version 4 added a twin, and an independent tester showed that on real processes: with five upgraded and one of those down, the guard counted the dead one. Version 4 began with four, and the two earlier signers lost their data for nothing.

**Cause.** What an epoch derives can change only once five blocks in the order say that they know version 4. Until then the upgraded signers helped to order whatever an earlier one proposed.

**Fix.** They stop making blocks instead, until five upgraded signers are linked. Three that wait leave no quorum. They wait from the first vote of a resume that may pay a removed key, so the fifth vote isn't ordered. Where the order already counts five, they also wait at an ambiguous retry. No epoch derives anything new, so a liar can begin or end a wait, and nothing more.

A signer that is upgraded during the wait can make no block to say so. It sends a new message, only in such a stall. Earlier releases log it as bad, once a minute, and go on.

**Tests,** with the real 0.2.0: `TestTooFewUpgradedSignersWaitRatherThanPayAThief`, `TestTheWaitEndsWithTheFifthUpgrade` and `TestFiveUpgradedSignersWithOneDownWaitAtARetry`. The first was an expected failure.

**Cost.** Such a group answers `no_quorum`, also to reads and to other votes, until the fifth upgrade. One member's vote is enough for that, a liar's too. Health says why.

## The wait ended too soon

An independent tester of this fix had the thief paid, 3 times in 3. Four votes waited at an earlier signer, and the fifth to upgrade was 150 ms away. Its message ended the wait, and six signers ordered the votes before its first block.

The message now buys only the round that its sender needs. After that a signer waits until it holds the sender's new block, and so builds on it. Two earlier signers add at most two votes a round, so that block is ordered first, or with the fifth vote. `TestTheWaitOutlastsASlowFifthSigner` shows it, and the tester's case passes in six forms, up to 400 ms.

## What is left

| case | why |
|---|---|
| Two or fewer are upgraded | No fix is possible. The other five are a quorum, hold five keys, and need no message from this release. `TestTwoUpgradedSignersHoldAThiefsRequestWhoeverTookTheResume` is expected to fail. |
| All five votes are in earlier signers' blocks before the order stops, or liars keep it going | Blocks that are signed can't be taken back. The next case shows why their epoch must stand. |
| The fifth upgraded signer has died, and its links aren't yet seen to be down | It still counts. Nothing is paid, but the earlier signers set their data aside. The test met this 78 ms after the kill, and now restarts the other four first. |
| A retry, with three or four upgraded | One block is enough, and a client that an upgraded signer turns away asks others. A wait only puts off its epoch, which still shows fewer than five. `TestNoRetryIsPaidWhileOnlyFourAreUpgraded` is expected to fail. |

## Two attempts at the retry

Both are in `experiments/open`, and each ran once with three and with four upgraded, on real processes with no liar.

| attempt | result | why it isn't in |
|---|---|---|
| `overrule-with-three.patch`: three members' word changes the epoch, and they wait for five | One payment, and no data set aside | By reasoning, not by a run: one liar can be the third, and also the fifth vote of four earlier signers. The group then commits what this release derives otherwise. Each signer that upgrades before the next checkpoint replays that epoch, and sets its disk aside. A threshold of four takes two liars. |
| `refuse-to-sign.patch`: the epoch stands, and no upgraded signer signs the template | One payment. The second request stays `committed` for ever, with a coin of 92,444 satoshis for 7,000. | That wait has no end: the coin is in a committed template, so no other may spend it. Its amount counts towards the volume limit for ever, and no handover is ever final, so the group can only be salvaged. The coin may be the treasury's largest. |

Withholding the votes, and voiding the template under version 4, fails as the first does: the order can't show that liars didn't complete its signatures.

## An overruled signer wiped its disk without end

The same tester saw the earlier signers copy the checkpoint from before the overruled epoch, diverge again, and repeat that over 100 times in 15 s. That epoch is now a checkpoint, so they copy a state that names version 4, and ask for an upgrade. `TestFiveUpgradedSignersHoldAThiefsRequestWhoeverTookTheResume` waits for that line.

## A third idea for the retry

The upgraded signers could withhold their support until a fifth has said so in a block, so that the retry is ordered in the same epoch as that word. It was rejected on paper. Four need one earlier signer's block in each round, and those blocks build on the retry. So they would have to skip those leaders as well, which changes the choice of parents for the sake of a past release. And liars' support would commit them anyway.
