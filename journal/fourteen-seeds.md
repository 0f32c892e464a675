# Fourteen failing seeds

Each failed at 484968c6, and was replayed there with one change as its failing wait began. "Passes" means that the run reached its end, with every check. A change also shifts the random draws, so three controls did only that.

| seed | evidence | controls that pass | cause |
|---|---|---|---|
| 31931130 | No liar. Signer 6 had lost a block that only signer 2 still held. That one stayed down, and signer 1 was emptied. It passes with 2 back, and not with 3. | 0 | Listed: damage with only five up |
| 950031930091 | No liar. Signer 5 built on a rolled-back disk's blocks, and its idle peers neither accepted its block nor ran a round. It was `no-quorum` for over a minute, until the next request. | | New, and [mended](letting-go-of-a-hoard.md) |
| 450031930280 | No liar. 119 entries behind. It passes with a feed of 4,096. | 0 | [The small feed](the-small-feed.md), mended |
| 450031930235, 450031930355, 450031930595 | 358, 31 and 320 behind. They pass with 4,096, and fail without their liars. | 0 | The same |
| 450031930270, 450031930385, 795031930120 | 4, 25 and 9 behind at the end. They pass with 4,096, and also without their liars. | 0, 1, 0 | That feed and liars together |
| 600004930053 | Signer 4 built on a hoard of 208 blocks. Its peers held none of its next 14, with two budgets full. It passes without the liars. | 2 | Listed, and now [mended](letting-go-of-a-hoard.md) |
| 31931036, 77930202, 800031930194, 1000031930066 | Busy in an idle spell. No block is made from 3 s after the liars are stopped, and the runs then pass. | | Listed: [liars keep an idle group busy](three-stalls-that-stay.md#an-idle-group) |

None broke a promise of safety.

## After the mends

1,008 new seeds of all 31 kinds ran with the changes to the order, the restore and the feed. Two failed, 77940042 and 790031940026. In both, liars kept an idle group busy, with the same evidence as above.

1,681 more ran after those had landed. Four were busy in that way, and 500031950061 used up 14 GB. The simulated ledger kept a map by process, and so held on to 12 GB of dead signers. That count is now the process's own.

641 ran once only small twins were passed on. One failed: in 450031960018, three liars of ten delayed reads with large twins, which is listed. It passes without them.
