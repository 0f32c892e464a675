# Dust stopped a sweep, and returning funds were burnt

**Found by** independent testers of the Bitcoin adapter and of handovers. The burning was a listed limit.

**How it showed.** A stranger paid 330 satoshis with the sequence of an eighth sweep, and nearly a bitcoin stayed under the old keys. And a wallet that sent each sweep back made the treasury sweep until all was fees.

**Cause.** [Counting hops](circular-sweeps.md) rests on what the payer writes. A stranger can forge the count, and any other wallet drops it.

| option | verdict |
|---|---|
| Hold back only the amount that came with eight hops | It leaves the burning. |
| A budget of fees for each vote | A stranger's dust uses it up, and a large late deposit then stays. |
| Count only sweeps that are smaller than the last | A wallet that refills a fixed sum, or two sums in turn, is never stopped. |
| **16 rounds for each doubling of the balance** | Built. The others were not. |

**Fix,** in plan 6. The treasury counts its own sweeps. A round takes the whole balance, with unconfirmed change, in any number of transactions. Returning funds keep their size, and stop after 16 rounds, or up to 16 more if the fees take them under a power of two. Dust uses up only the rounds of dust. To hold a sum back, a stranger must give the operators at least eight times as much.

**Cost.** After 16 late deposits of like size, the next waits until the balance reaches a higher power of two, or for another vote. Such deposits can't be told from a refill. A circle of retired treasuries now costs 16 sweeps for each, where it cost 8 in all.

**Tests.** `TestAStrangersDustStopsNoSweep`, `TestFundsThatComeBackAreSweptOnlySoOften`, and on btcd `TestSweepsDontGoRoundACircle`.
