# Seeds under plan 8

10,380 new seeds ran on four commits, and 13 failed. **None showed a loss, a second payment or a wrong answer.** The aim was 10,000 after the last fix, and the last row is as far as that run had got when this was written. On the overloaded machine it made under two seeds a second.

| source | offset | seeds | failed |
|---|---|---|---|
| 1276c96b | 1,000 | 2,490 | 6 |
| 5b1fadd8 | 2,000 | 4,230 | 3 |
| 06235584 | 3,000 | 1,000 | 0 |
| 7c1d43a7, after the last fix to the signer, the plan or the protocol | 4,000 | 2,660 | 4 |

Later fixes changed which coins a salvage moves, and no seed here ran on those.

A seed is the sum of a family, a band and the offset. The 100 pairs of family and band took turns of ten seeds, counting up from that sum.

| part | values |
|---|---|
| family, as thousand millions and millions | 0 with 4, 61, 62, 77, 78, 79, 80, 83 and 84; 450 with 61, 77 and 84; 500 with 61 and 84; 600, 690, 700, 780, 800, 900, 1,000 and 10,000 with 61; 750 with 80; 790 with 83; 1,100 with 84 |
| band | 360,000; 660,000; 930,000; 990,000 |

## The failures

| seeds | cause | evidence |
|---|---|---|
| 780061361005, 500061991006, 61661026, 750080361021, 600061932026; at 7c1d43a7, 10000061364002 and 780061934010 | [Liars keep an idle group busy](idle-rounds-and-twins.md), which is listed. | No request was open. With the liars stopped, the last block came within 320 ms, and the runs passed every check. In at least five, the liars had yet to tell a lie: they ran twice, and their blocks counted as the largest. |
| 600061934003, at 7c1d43a7 | Probably large twins on slow links, which is listed. | Two liars signed padded twins on links of up to 120 ms, just after restarts. No epoch came for 3 s, and two signers answered no read for 6.5 s. With the liars stopped it took 2.7 s, and the run passed. That is weak evidence, since two controls that only shifted the random draws took 2.8 and 3.3 s. |
| 83994000, at 7c1d43a7 | [The small feed](the-small-feed.md), beside liars that slowed the epochs. | Reads waited behind 14 of the ledger's entries. The order applied four in 4 s, and the rest at once when the feed was widened. With the program's feed from the start of the wait, three runs took 2.2 to 2.9 s. Two controls failed, and with the liars stopped it took 4.2 s. The simulation is unchanged. |
| 84931003, 1100084991011, 780061362011 | Mistakes in the checks, which are mended. | Below. |
| 800061992038 | A gap in the simulation. | [Below](#a-restart-made-large-blocks-small). |

## Six from an earlier 4,500

These failed at 1276c96b, all on progress. Two had no liars, and in both the check asked for more than the manual promises.

| seed | cause | evidence | what was done |
|---|---|---|---|
| 930029135 | The check took a rightly held request for one that was owed. | It was for 3,347,219 satoshis, and had no transaction when a vote set `max_amount` to 50,000. That [holds it](../docs/treasury.md#held-requests) without a pause. Its key had been removed too, which was the reason that the signers gave. | The check demands a pause only of a request that the policy doesn't forbid. |
| 930026106 | The simulation stopped the only two signers that had a block. | Damage had taken signer 6's block of round 7 from the logs of 0 to 4, and the blocks of round 8 rest on it. With 5 and 6 started again, all was paid within 3 s. The protocol [needs each such block at a running signer](../docs/protocol.md#damage). | In runs without backups, a signer with such a last copy stays up, and another stays down in its place. The check during faults already had that condition. |
| 930023098 | New: [large late blocks](large-late-blocks.md). | A trace of the signers' waits. | Listed, with an expected failure. |
| 930006022, 930006094, 930016072 | [Liars keep an idle group busy](idle-rounds-and-twins.md), which is listed. | No request was open. With the liars stopped, the last block came within 130 ms, and the runs passed every check. | |

## An era that seemed to lack a confirmation

Seed 84931003 reported a breach of promise 4 at 1276c96b: an era began with a confirmed request as `submitted`. **The check had read the wrong state.**

Signer 2 gathered the era's certificate at epoch 117, and its host stored the chain of eras. Its disk then failed in the conversion, and was replaced by one of epoch 108. The chain led that disk into the new era, where it had to copy the state. The check takes the plan of the first signer to begin an era, and so read epoch 108.

It now reads the plan as soon as a host has stored the chain, even if the conversion fails. Epoch 117 has the confirmation, and the seed passes (`TestAnErasFirstStateIsCheckedAtTheSignerThatCertifiedIt`).

## A cancel that seemed to have no cause

In seed 1100084991011, a request to an address of the group's own was held from epoch 161, because that wallet was closing. The group closed in epoch 176, which [cancels what is held](../docs/treasury.md#held-requests). The check knew only of holds by a pause, a policy or a review. It now follows this kind too, and accepts the cancel only if the request was held when last seen (`TestTheCheckLetsACloseCancelWhatAClosingWalletHolds`).

## Health named two former liars' clocks

In seed 780061362011, two liars of five had tied the clocks on a volume window. The check found `clocks` in health 22 s after the lying had ended, but health [shows that for a minute](../docs/runbook.md). The check now waits that minute out, as it does for bad signatures, and then demands that the cause is gone. It still checks all else before the wait (`TestHealthStopsNamingFalseClocksAfterAMinute`).

## A restart made large blocks small

In seed 800061992038, no block of signer 0 was ordered for about 5 s, while the rest answered. A liar's blocks only *count* as the largest there, by a weight that the simulated network adds. Signer 0 had restarted, and read some 50 of them from its disk without that weight. So it built on them all within one allowance, and a peer that had not restarted took them in at about one in a round. Real signers agree on a block's size.

With the weight added to stored blocks too, the seed passed in four runs with shifted draws. Without, it failed in all four. That took a hook in the signer's own code, so the simulation is unchanged, and its README names the gap.
