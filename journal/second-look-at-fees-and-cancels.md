# A second look at the bound on fees, and at cancelling

Three bugs were found by reading, and each was then shown on seven signer processes. Random histories found none.

## A salvage undid a cancel

A cancel leaves the record's refusal empty, and the salvage read only that field. So a thief's request was `refused` at the old group and `received` at the successor, among the ids that the runbook says to send anew if they are owed.

Handing it over as a plain refusal would have been wrong in another case: a restored group can cancel a request whose payment it has forgotten. So a tag on the ledger still confirms a cancelled request. A folder from before the cancel passes the check of a handover that has it. A folder that has the cancel fails one that lacks it.

## A high rate still used up small ids

With 2,000 coins of 60,000 satoshis and a rate of 300, no coin is worth spending. A request for 1,000,000 got `fee_limit`. One for 100,000 was refused for ever with `insufficient_funds`, because its coins were counted at the lowest rate, and two fit any bound.

| option | verdict |
|---|---|
| `fee_limit` whenever the lowest rate could pay it | A request for a little more than `spendable` would stay open, though its fees are far within its bound. Not built. |
| **Count the coins for the amount and the whole allowance** | Chosen. If the funds hold both and still can't pay, the fees are the cause. |

The message no longer quotes a fee for a payment that is impossible at that rate.

## A cancel of nothing was "in force"

`cancel --held` took an empty preview for a cancel that had been done. It exited with 0 after a misspelt `--requester`, before the key was removed, and when a deposit had paid the requests between the fourth vote and the fifth. It now fails. So does a sixth operator's, since without ids nothing shows what became of the requests. A cancel by ids can still be repeated.

## What held

The guess was that the guard would fail for partly consolidated requests, where it is argued only roughly. It did not.

| run | result |
|---|---|
| 30,000 histories with requests as large as their bounds allow, heaps of like coins, and rates from 1 to 500 | No bound or volume limit was passed, and none stalled. `TestRequestsAtTheEdgeOfTheirBound` runs 300 such. |
| 15,000 more with pauses, holds, releases and cancels | The same. 41 payments paid under the market's rate though their allowance was over three times that fee. |
| Held and waiting requests of 0.4.0, killed and upgraded | They were exempt from the bound, and could be cancelled and released. |
