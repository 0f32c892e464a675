# Two slow cases that had no test

## A batch that is ordered late in its call

**Found by** the outside check. If a quorum returns in the last 500 ms of a call, there is no second look. So the requests behind an unfunded one are `undecided` with it.

`TestABatchThatIsOrderedLateInItsCallGetsItsVerdicts` now shows that after an outage of 4.6 s, and passes after one of 4 s. It stays open. These cures were only reasoned through:

| cure | why not |
|---|---|
| Order the batch again at once | The rest would overtake the first unchecked, just when the group has missed deposits. Sending the batch again keeps its order. |
| Keep less time for the answer | It narrows the window, and turns more answers into timeouts. |
| Let the call run on | Clients count on its 5 s. |

## Two signers' return: not reproduced again

One run had a pause of 1 s in confirmations, and [nine returns on real processes](overload-beside-signing.md#two-signers-return-not-reproduced) had none. My guess was that the group picks the two for work before they can do it.

The simulation paid 500 a second, and brought two signers back after 2 s. A further fault struck them 5, 20, 60, 150 or 400 ms after their start.

| the two | longest pause in confirmations |
|---|---|
| Return with their disks, or empty | 10 ms |
| Freeze for 2 s | 20 ms |
| Can't send for 2 s | 60 ms |
| Send 1 s late | 20 ms |
| Get the feed 1.5 s late | 20 ms |

So that guess was wrong. Those 22 runs had one treasury, and no cost for loading a state.

My next guess was that their deposit addresses keep the ledger busy. On real processes, with 10,000 treasuries, 300,000 addresses and 1,500 requests a second, two signers returned five times. The longest pauses were 119, 99, 112, 88 and 176 ms. So there is no test, and no cause.
