# The books waited half a minute for a dead signer's clock

**Found by** the simulation, in seeds 800005300314 and 1100005300132: 7-of-10, wrong clocks, and no liar. [The fix for three fast clocks](three-fast-clocks.md) caused it. The first suspects, two changes to the order, had no part in it.

**How it showed.** In the first seed no read was answered for 6 s. In the second a sweep left 95 coins after 30 s. In both, epochs went on and the ledger's position stood still.

**Cause.** While clocks differ by over a minute, the books apply no entry until every member has voted again, or has been silent for 64 epochs. A signer that had just died cost all 64.

- In the first seed an epoch took 120 ms. Reads wait for the ledger's entries, so they waited too.
- In the second nobody called. The epochs counted as background work, and came at two a second.

**Fix,** in plan 6. The wait ends after 8 epochs if the voters alone give the same time as all members, within the minute. It then doesn't matter whether the rest are dead. And a signer asks for rounds at full pace while the check lasts.

| option | verdict |
|---|---|
| End the wait at a quorum's votes | With two dead and two slow, the dead signers' old readings would date a deposit before the idle spell. |
| Count whoever hasn't voted after 8 epochs as silent | A short hiccup of two signers would let three fast clocks put the time ahead for good. |
| Only hurry the rounds | 64 epochs of 120 ms are still too long. |
| **Hurry, and wait long only where the absent decide** | Built. The others were only reasoned through. |

**Cost.** If three clocks are slow and a right one is over 8 epochs late after an idle spell, a row can be dated too early. That took 64 epochs before. Where the dead signers' clocks do decide, the wait is still 64 rounds, once.

**Test.** `TestSignersThatDieWhileClocksDisagreeHoldUpNoDeposit` has a case for each half. Both seeds pass.

## The long wait is bounded in time too

Across continents 64 epochs take 5 to 10 s, which broke promise 5. [Some wait must end](three-wrong-clocks-of-five.md), so the only question was how to measure it. In plan 7 it also ends once a quorum's uptimes have each gained 3 s, counted from a quorum's votes on the check, and never before 8 epochs.

| option | verdict |
|---|---|
| Only end the check, and go by all seven readings | Reasoned only. Two dead signers' readings from before an idle spell, beside two slow clocks, would date a deposit too early. So those who have had no block count as silent from then on, as they do after 64 epochs. |
| Count from the epoch that begins the check | Reasoned only. Its readings can be from before an idle spell, and would end the wait at once. |
| Wait 3 s on quick links too | Reasoned only. A liar that withholds its vote would stall reads for 3 s a minute, where it now costs 64 short epochs. |
| **64 epochs or 3 s, whichever is sooner** | Built. |

My first version still missed the 5 s. The deposit's own three rounds were background work, and took a second each before the check began. Background rounds now run at full pace while clocks disagree.

**Cost.** On slow links, two right clocks that are between 3 and 10 s late no longer outvote three fast ones. At one site, 64 epochs never took longer than about 3 s.

**Tests.** `TestACheckOnSlowLinksLastsThreeSeconds` pins both ends of the wait, also against false uptimes. `TestWrongClocksAndADeathHoldUpNoReadOnSlowLinks` was an expected failure, and passes unchanged.
