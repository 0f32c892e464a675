# Who signs, and who collects

## Five or seven
Both are in `experiments/variants`. p99 in ms on one busy machine, three runs each:

| | five sign | seven sign |
|---|---|---|
| 2,000/s | 67, 48, 63 | 53, 51, 60 |
| 12,000/s | 512, 390, 474; busiest core 0.63 to 0.80 | 883, 768, 550; 0.87 to 0.92 |

On one-core virtual machines at 10,000/s it was 461 against 883. At light load seven is slightly better or the same, and at high load clearly worse. So all sign when an epoch has at most 48 inputs, and five otherwise. A second collector at light load gained nothing that stood out from the noise.

With fewer rounds for a request I measured it again, with pinned signers on a busy machine. At 2,000/s, seven gave a p99 of 44, 35 and 32 ms on 0.36 to 0.39 cores, and five gave 40, 35 and 46 on 0.34 to 0.39. At 100/s it was 21 against 23 and 30. (Another run with seven gave 2 s, with half as many rounds; I suspect the disk.) Five saves nothing that shows, and needs a timeout whenever any of them dies, so seven stays.

## Choosing the five
Machines differ twofold in signing speed. Each signer states its backlog in its blocks, and the five least behind get the slice. Since that is ordered, all pick the same crew. Three things went wrong.

- **They didn't pick the same crew.** An author kept its own claim in nanoseconds, while its peers read whole milliseconds. About 1% of slices then lacked a signer until a timeout, which was the whole p99 at high load. I had put those timeouts down to noise.
- **The queue was too long.** With 32,000 requests planned ahead, crews were chosen three seconds before the work began. In an overloaded group a fast signer was idle 19% of the time. The limit became 12,000 for each core, and 20,000 once signers were faster (`request-cost.md`).
- **Late was taken for gone.** Four missed slots made a signer absent, and widened all its slices, just when CPU was scarce. It now takes eight epochs without any recent block.

## Collectors near the ledger
Across three regions with 80 ms round trips, the sign stage took 227 ms where I had expected 120. My guess is TCP's slow start on a burst of 100 KB from a far collector; I didn't confirm it. Signers now state their round trip to the ledger, and the near ones collect. The stage fell to 61 ms, and the p99 from 909 to 499 (with the fix to the crews). A liar can claim to be near and withhold; its slices then cost a timeout.

## Stand-ins
A dead signer's slices waited for their timeout, or for eight epochs without its blocks, and then went to all seven signers and three collectors. Across regions either takes 300 to 500 ms. The order knows much sooner, since each signer has had to make a block without that peer's. So a signer now adds the next of the crew in the silent one's place, and nobody else (18488d3).

That is a local view, and the lesson above, "late was taken for gone", applies. So silence counts only while the signer's own backlog is under a round. An idle signer's help is free, and a busy one waits for the roster as before.

| at 2,000/s, two frozen for 8 s: p99 of that stretch, ms | with | without |
|---|---|---|
| one site, with one machine that stood still for 200 ms at a time | 563, 461 | 710 |
| three regions, the two beside the client | 1,690 | 1,229 |
| no fault, switched every 2.5 s within a run, on two sets of machines | 87, 123 | 84, 114 |

So on real machines the gain is not shown: single runs, in which other causes were larger. Across regions that was the client, whose batches sat at the frozen signers (see `client-tail.md`). It stays because the simulation shows it (two scenarios now reach the ledger before their acknowledgement), and because a death no longer triples a slice's traffic.
