# Seeds that change members

In every seed here the operators vote to change seats, and in three of four to change wallets too. They ran once each, in a process of its own, while moves and closures were being built. **None showed a loss, a second payment or a wrong answer.**

| source | seeds | failed |
|---|---|---|
| 176e5dc2 | 1,087 | 6 |
| 1a864acb, with the checks of 919bd2ca | 2,098 | 3 |
| d59e5566, with moves | 344 | 1 |
| 900dcc4c, with closures too | 497 | 6 |
| 373ac0e4 | 154 | 2 |
| b9b675e2 | 273 | 0 |
| c17cd7d9 | 576 | 0 |
| b9bab306 | 477 | 0 |
| a1f2a8f5 | 464 | 0 |
| 4a36f589 | 796 | 0 |
| 32331a21 | 1,011 | 1 |
| b105dd51 | 2,240 | 4 |
| 139cbbd9 | 528 | 1 |
| f34197c1 | 170 | 0 |
| 610b5c06 | 1,454 | 3 |
| b3fdab1d | 542 | 0 |
| 698ea56c | 900 | 0 |
| all | 13,611 | 27 |

Without the last row, they took 579 core-minutes. Of those 9,526 that had moves, about 7,300 completed a change of members, 5,100 began a wallet, 2,900 moved a coin and 1,400 closed a wallet. The aim was 10,000 on source with both moves and closures, and 10,082 ran.

A seed is the sum of a range, a million and a band. They took turns, and counted up from 0, 1,000 and 2,000 past that sum in the first two rows and in the rest.

| part | values, with their shares |
|---|---|
| range, in thousand millions | 0 (28%), 450 (16), 500 (12), 600 (6), 690 (4), 700 (5), 750 (2), 780 (2), 790 (3), 795 (1), 800 (8), 850 (2), 900 (1), 1,000 (5), 1,050 (1), 1,100 (4) |
| million | 84 (75%), 83 (25) |
| band | 100,000, plain (20%); 600,000, mixed features (40); 910,000, with loans and rejections (20); 980,000, with screening too (20) |

## The failures

A stall was replayed with one thing changed as its wait began. The runs were the same up to then.

| seeds | showed as | cause | what was done |
|---|---|---|---|
| Six that close a group and reject requests, such as 1100084910000 | A rejected request had lost its reasons | The check took a line of the handover for a signer's answer. That file has no reasons, which is a listed limit. | The check now takes them from the signer that wrote the file. All six pass. |
| Seven that close a wallet and then the group, such as 1050084102001 | Coins were left after the sweep | The check asked for coins that had been written off. | It passes over those. The audit still holds their count and sum against the ledger. |
| 1100084981002 | A signer gave up its state | A vote to return a deposit had met a bad page, and the plan reports that only at its next epoch. The page was mended before that, and the check had stopped allowing for damage. The disk was whole. | The check allows one such report, from a plan that holds the error when the damage ends. |
| 780084981002 | No read for 6.6 s, in 2-of-3 | A newcomer's first backup stopped at a bad page eight times, with up to a second between tries, while three more pages went bad each second. A peer's backup failed in the same way, so no lapse could be recorded. | Listed. Quicker tries would read a whole state again and again where a page can't be mended. |
| 450083912007 | No read for 5 s, in 7-of-10 | Three liars signed twins on hops of 24 ms. With the liars stopped, it took 3.1 s. | Listed before. |
| 700083601003 | Out of CPU time, after 400 s | Liars kept an idle group busy. With the liars stopped, it passes. | Listed before. |
| 750084602001 | Killed | The machine's memory ran out. Alone, it passes. | |
| 1100084982025, 500084982106 | Too few cursors in gaps | The new check below counted deposits to a closed wallet, which are never frozen. | It leaves those out. Both pass. |
| 790083602015 | A moved group stayed `restored` | Its era ended just after the operators' word, so they must give it again, which is listed. The check gave it once. | It gives it again in that case, and checks that nobody goes on before. |
| 790083602024 | A lapsed backup passed for current | The signer rotated its identity just after the restore, and copied the new era's certified state. The check held the old identity's backup against the new one, which had sent nothing. | It no longer does. |
| 750084912021 | The group never fell silent | Under a volume limit, moves went on as the window freed, at 89 and 107 s. | The wait begins anew only if more coins have moved. |
| 450084602299, 795084602025 | A panic in the simulation | Two checks read a signer that had just stopped. | Both pass over it. |
| 500084982096 | No read for 5.7 s, in 5-of-7 | Two liars signed twins on hops of 36 ms. With the liars stopped, it took 2.8 s. | Listed before. |
| 1100084982050 | Still busy after five million events | Liars kept an idle group busy. With the liars stopped, it passes. | Listed before. |

## Three seeds from before

These were [left untraced](seeds-with-wallets-and-screening.md), and replay at f38a0205. Two of the three guesses were wrong.

**7310975233 was a wrong check, but not for the liar's clock.** That clock ran at the usual pace. The group had stood still from 10.5 to 19.5 s, and so applied nine seconds of confirmations at once. An amount enters the window only when the books have its confirmation. The check went by the time of the payment, excused everything during faults, and stopped excusing at 20 s. It now goes by the time at which an event first showed the confirmation, and so needs no excuse during faults. The seed passes, and `volume-called-short` is still caught.

**7310975058 needs no liar, and was no undecided request.** No signer answered a read. The three honest clocks were 2.4 hours, 70 s and -31 s off. The group took 3 s to get over its restarts, and then began its [wait of 3 s for a fourth clock](dead-signers-clock.md), which comes once a minute. With the liar honest it took 2.2 s, but with the liar dead it failed just the same. A shorter wait would let fast clocks misdate the books, so this is listed, with an expected failure. My first staging, with two restarts, took only 4.1 s. Three restarts and an empty disk take 5.5 s, and 2.2 s with right clocks.

**7310975706 is the known idle group.** Two liars ran twice. The group made 7,000 epochs with no request open, fell silent within 18 more once they were stopped, and then passed every check.

## Two loose checks

**Cursors.** No stream shows that a deposit was frozen, so seeds with screening accepted any gap. A gap must now be the same at every signer, and there must be exactly one cursor in gaps for each screened deposit. In all seeds, a stream may no longer skip what another has shown. `screen-hides-transactions` is caught by the first seed.

**A signer to spare.** After the faults, only a quorum should be left. A signer whose seat or keys might yet change was counted as absent, but ran on, so a group could lean on it unseen. It now stays down as often as the other spare signers. Dropping the proposals that can no longer pass would have been the smaller change, but one that is short of votes can stay open to the end.

## What the seeds missed

At b105dd51, real signers under two million requests panicked in a loan, in seven runs of ten. The simulation runs a loan in one step, so it can't meet such a race. After 6532575e, three such runs passed.
