# Four more seeds, with known causes

These came from a run of new seeds at 5343f6f2. Each was replayed there with one change, as in [the ten thousand](ten-thousand-seeds.md#the-other-failures). A replay that passes has run to its end, with every check. None is mended.

| seed | how it failed | changed at | with a feed of 4,096 entries, not 2 | with the liars stopped |
|---|---|---|---|---|
| 450031930125 | No answers for 5 s, 93 positions behind the ledger | 18.41 s | Passes | It has none |
| 450031930095 | One of five gave no answer for 5 s, on links of 40 ms | 29.001 s | Passes | Passes |
| 450031930130 | No answers for 5 s, 15 positions behind | 41.262 s | Passes | Passes |
| 795031930036 | It had not ended after minutes | 12 s | It has that feed | Passes |

The first is the simulation's small feed, which the program doesn't have. The next two take that feed and liars together.

In the last, two liars that each run twice keep an idle group making rounds, with no request open. The rounds end within 0.1 s of their stop. That is the known issue which `TestALiarCannotKeepAnIdleGroupRunningRounds` shows.
