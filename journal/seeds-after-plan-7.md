# Seeds after plan 7

Plan 7, the new restores and the end of an era came in together, and three seeds then failed or hung. Had the fixes brought a regression? **1,938 new seeds showed no loss and no wrong answer.** Three checks were wrong, and are mended.

## The three seeds

All were replayed at 4648925b.

| seed | what it showed | cause | evidence |
|---|---|---|---|
| 790000000022 | 93 MiB beside the blocks | The check weighed the backup's store as the signer's memory. | 92 MiB lay in the store's objects. Without those the seed passes. The first guess, the backup's queue, was wrong, and so was the suspicion of d0efb18b and 47030bdb. |
| 450000000050 | The cap on events | A liar keeps an idle group busy, a known issue. | With the liar stopped, the group falls silent after 18 rounds. With a higher cap, the seed passes.* |
| 700000000024 | Rounds for 90 s, and no answer | After reboots, requests beyond the volume limit stay open until its window has passed, a known limit. Clients retry ten times a second, and each retry costs rounds. | With the retries stopped, the rounds stop. All requests are final after the window.* |

\* These replays had a higher cap on events, and made no trial restores in their later part. A trial reads the whole backup, so a run of thousands of rounds takes quadratic time. That is why such seeds seem to hang.

## The runs

Each seed had 150 s on a busy machine. The ranges took turns, and 1,067 seeds had backups.

| commit | offset in each range | seeds | failed | out of time |
|---|---|---|---|---|
| 4648925b | 310000 | 215 | 791000310002 | |
| eace87be | 320000 | 560 | 1000000320013 | 700000320023 |
| c480cb79 | 330000 | 423 | | |
| 66c9cbed | 340000 | 202 | | 700077340001, 700079340005, 790000340004 |
| 66c9cbed, closing groups only | 350000 | 104 | | |
| 914d46f3 | 360000 | 104 | | |
| a722d29f, with 257 that end eras | 370000 | 330 | 750080370009 | 700004370012, 780080370001 |

| seeds | cause | evidence |
|---|---|---|
| 1000000320013 | The check knew of holds only by a pause or a review. | A new policy forbade a waiting request's amount, and the closed group's resume cancelled it, as plan 7 says. The check now notes what a policy forbids. |
| 750080370009 | The check held an original's word against its lapsed backup. | The signer was rightly vetoed. It got level, the era ended, and it took a word in the next. The check now asks whether it was a copy then. With the vetoes taken out, it still fails seeds 3, 7 and 16 of the range with backups. |
| 700000320023, 700004370012, 700079340005, 780080370001 | The wait for the volume's window, as above. | All pass.* |
| 791000310002 | The same wait, beside three liars, reached the cap on events. | With a higher cap every request became final. That replay ran out of time in the idle spell, so its last checks never ran. |
| 700077340001, 790000340004 | Liars keep an idle group busy. | With the liars stopped, both fall silent. Neither was played to its end. |

## What is left

- If an era ends while some restored signers are still on copies, the operators must give their word a second time, since a word lasts for one run. Seed 750080370009 shows it.
- The checks of progress, and of requests that are held for ever, still excuse a hold only after a pause or a review. No seed met that, but a hold by a new policy would fail them wrongly.
