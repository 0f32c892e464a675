# A bound on each request's fees

## The problem

A treasury had 2,000 coins of 60,000 satoshis, and the rate was 280, within the default limits. Paying 1,000,000 cost 11,900,000. Most of that went on consolidations, so neither the dry run nor the payment's own transaction showed it.

A check at admission cures that case. The hard part is that an admitted request must be paid. It can wait through a pause, a `share_wait` or its own consolidations, and meanwhile the rate rises and others take its coins.

## What was built

- A request gets an allowance at admission. It lies in the record's eight bytes for the template's number, which are zero until there is one. So requests from before the upgrade read as exempt, and no record is converted.
- Each template has its own rate: the highest, up to the market's, at which the fewest coins fit the allowance.
- A guard keeps enough sizeable coins for every waiting request at 1 satoshi a vbyte. `guard.go` states the invariant.

## What each part gains

Each was switched off alone. The random histories have 60 seeds, and a model that charges every payment and consolidation to a request.

| without | result |
|---|---|
| a lower rate | Two shared requests with bounds of 300,000 cost 13,440,000 after a rise from 2 to 250. Eight histories fail. |
| charging consolidations | A request with a bound of 40,000,000 costs 73,040,000. No history notices. |
| the guard at admission | Eight histories fail, such as by a fee of 1,877 against 1,439. |
| paying an excepted request last | A request for 20,000 is left with 21 inputs. |
| guarded change | Of 400 backlogs that claim all of one coin, 7 pass a bound, by up to 21%. All had a bound of 1%. |
| the guard on fan-outs | No test fails. It stays, because the invariant doesn't hold without it. |

With all of them, 500 histories and the 400 backlogs keep every bound.

The cost is within the noise. `BenchmarkRequest` with 200,000 requests, run alternately on a busy machine, took 7.2, 6.8 and 7.4 µs of CPU a request before, and 7.3, 7.6 and 7.0 after.

## Options that were weighed, and not built

| option | why not |
|---|---|
| Hold the group's rate down, as for funds | One small request would slow all others, and new ones would be refused for good meanwhile. |
| Pay each request at its admission's rate | A large request would leave a long pause at a stale rate, though it could afford the present one. |
| Pick coins at the market's rate, and return the excess as change | At 280 those coins net 5,680 each, so it takes ten times the inputs that a lower rate needs. |
| Give each request its coins at admission | It would need coins in the records, and end sharing and the use of change. |
| Set a small coin's worth aside for each request's change | A backlog that claims all the funds could afford no fan-out. |

## Wrong guesses

- **That the guard would seldom be met.** The first run of the stolen key's scenario hung. Its thief asks for all that is spendable while a small request gathers for an hour, and the guard left that open. Now one such request is admitted, and paid last. One that is still left open ends the gathering.
- **That twelve chosen backlogs tested guarded change.** They passed without it. The seeded test replaced them.
- **That any amount up to `spendable` would still be admitted.** A test that runs a treasury down to nothing looped for ever on the last small coins. Tests of the funds alone now lift the bound.

## Choices

- The bound is checked before the funds. At a rate of 300 none of those coins is worth spending, and every id was refused for ever.
- The bound beats `min_fee_rate`, or a change of policy could break it.
- An estimate counts each coin at its shelf's floor, as picking does. Where coins barely pay for themselves it is far too high: 29,517,600 for the case above.

## Limits

The invariant was argued by hand, and for a request that is partly consolidated only roughly. If no rate fits, the plan pays at 1 with the fewest inputs, since the request must be paid. No test has seen a bound passed that way.

Fan-outs count for no request. A payment at a lowered rate could be slow on a real chain.

## The rule in plan 5

**An admitted request will be paid**, unless it is [held](../docs/treasury.md#held-requests) or [cancelled](../docs/control.md#cancel). The treasury values every coin, unconfirmed change included, net of the cost of spending it. Each waiting request holds its amount and a reserve: about 620 satoshis at 2 satoshis a vbyte. A new one is admitted only if what is left covers that, and 86 satoshis for [fan-outs](coin-selection.md#the-rules-in-plan-5-with-an-example). The largest possible withdrawal is a little less than the balance: by about 400 satoshis for each coin, at that rate.

A template pays the fee rate of the epoch that plans it, unless its bound lowers that. If a higher rate would take the waiting requests past the funds or the volume limit, they keep the old one, and no new request is admitted meanwhile.

At admission a request gets an *allowance*: `max_fee_percent` of its amount (10 by default), or the cost of a payment with four inputs, whichever is more. That cost is about 860 vbytes at the rate of the moment, and 330 satoshis for change that would be dust. Later policies don't alter an allowance.

| | rule |
|---|---|
| admission | If the coins can't pay it within the allowance at the present rate, the answer is `fee_limit`, with the figures. Coins are counted at the least value of their [shelf](../docs/treasury.md#picking-coins), so an estimate errs on the high side. |
| what counts | Its consolidations and its payment. Requests that share a transaction pool their allowances. Fan-outs serve later requests, and count for none. |
| afterwards | If the rate rises, or others take its coins, it pays the highest rate that its allowance covers, even below `min_fee_rate`. It pays less still if the other waiting requests need the difference. Requests in other transactions keep theirs. |
| the lowest rate | The plan keeps enough sizeable coins for every waiting request to be paid at 1 satoshi a vbyte, in any order. A new request that would endanger that is `undecided` until they are paid, and ends their `share_wait`. |
