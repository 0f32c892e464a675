# 10,012 seeds after the last fix

They ran at c8f36468, in the [same families](ten-thousand-seeds.md) as before, each from its offset 970000. Eleven failed. None lost a request or paid one twice.

| seeds | cause | evidence |
|---|---|---|
| 500031970598, 600031970358, 600031970402, 600078970146, 790031970030, 1000031970106 | Liars keep an idle group busy, a known issue. | With the liars stopped it falls silent. With them honest, every check passes. |
| 700031970346, 450077970161 | Three liars of ten delay answers by 6 s on slow links, a known issue. | Both pass with the liars honest. That is weak evidence for the second, which also passed three reruns that left the liars as they were. |
| 700004970105 | New: [a moved group is ready before its pause](a-moved-group-was-ready-before-its-pause.md). | A trace of its votes. |
| 1970016 | New: reads waited over 6 s for a dead signer's clock. | A trace shows the books' check of the time open from epoch 54 until the failure, at 106. |
| 1000004970020 | The check can't see a hold. | The request was held for funds in epoch 22, and the close rightly cancelled it in 29. The signer told of all that at one moment, so the check never saw it held. The check is unchanged. |

**The wait for a clock** is the price of keeping three fast clocks from misdating the books. While clocks differ by over a minute, a signer that has just died counts as late for 64 epochs. With rounds of 140 ms that is 9 s. A shorter wait would let the fast clocks win whenever right ones are only slow to vote, so none was tried. `TestWrongClocksAndADeathHoldUpNoReadOnSlowLinks` is expected to fail.
