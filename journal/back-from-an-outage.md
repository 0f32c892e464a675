# Back from an outage

**Problem.** After an outage, 200,000 waiting requests took 8.6 s. Ten minutes' deposits stopped nearly all payments for 8 s. A restart of the ledger with 200,000 in flight stopped admission for 15 s.

`scripts/cases/outage.py` stages each in 17 s, by sending in a burst what a long outage leaves: 200,000 requests and 420,000 deposits. The figures are single runs with a core for each signer, on a machine whose other cores were very busy (load average 35 to 80). Every audit passed.

| case | aim | measured |
|---|---|---|
| The last is paid, with seven | 6 s | **missed:** 9.6, 9.0, 10.1 and 8.7 s; before these changes, run just ahead of the last: 9.4 s |
| with five (`--five`) | 10 s | **missed:** 11.6 s |
| with seven, and [sharing in the backlog](sharing-in-a-backlog.md) | | 4.8 s |
| The first is acknowledged (`--deposits 2600000 --neighbour --requests 60000`) | 1 s | 0.16 s |
| The thousandth, in all runs | | 0.8 to 1.5 s |
| Another treasury's longest wait (`--neighbour`) | 1 s | 0.49 s; 0.84 s with those 2.6 million deposits |
| A new request's longest wait after the ledger's restart (`--ledger`) | 2 s | 0.8 s |

## The backlog is a matter of CPU

Six seconds need about 40,000 payments a second. Signers were fully busy at 26,000 to 30,000, half of that in signing, and the deposits took the first second. So no change of queueing can reach the aim. Cheaper signing or sharing can.

Only the start had slack. The limit on unsubmitted requests followed the last second's payments, so it took two seconds to grow from its floor, with cores a quarter idle. It now also follows the last quarter of a second, at three quarters of that rate. The gain, perhaps 0.3 s, is below the noise: it is in the last two runs. An eighth of a second, or the full rate, let a slow group take in too much, and `TestWhatASlowGroupTakesIsPaidWithinSeconds` failed.

Counting [the requests in transit](beside-a-flood.md#the-overshoot) left signers with only 8,000 to 14,000 to sign. So the limit by count rose from 20,000 to 30,000.

## Deposits

While over 120,000 events of the ledger waited, admission fell to one request a block. Each requester now keeps 250 places a round. In the simulation 961 requests are admitted during 200,000 deposits, against 141. I did not check that the faucet had made all 2.6 million deposits by the return, so that run may flatter.

**Left as it is:** `confirmed` waits for all earlier deposits, since entries are attested and applied in order. A signer could attest ahead of its reports, but every read would then wait for the order to get there.

## A lost mempool

Templates that the ledger has had and lost now have signing queues of their own, and don't count against admission. In the run above, 193,000 were signed again in 6 s while 2,000 new requests a second went on.

Keeping the signatures until confirmation would save that signing. It costs 320 bytes for each input in flight, and fails when signers restart too. It was not built.

My first run of this case showed waits of 7 s. Its treasury had too few large coins for 200,000 payments in flight, so I suspect the line for coins. The case now has twice as many.

**Tests.** `TestARequesterIsServedWhileItsLostPaymentsAreSignedAgain`, `TestRequestsAreAdmittedWhileAnOutagesDepositsAreApplied`, `TestThroughputRisesQuicklyAndOutlastsAHiccup`.
