# Knowing that a whole file will be admitted

## The problem

A payout file was compared with `balance`. Admission uses `spendable`, sets a reserve aside for each request, and applies the policy. So 500 ids were refused for ever after a clean dry run.

## The wrong guess

Adding up the amounts and a reserve for each row looks exact, and is, for one batch. A file arrives over many epochs. Meanwhile the plan spends what seems spare: on fan-outs, and under a volume limit on many small confirmed coins in place of one that is in flight. The file's first rows thus starve its last.

`TestRequestsThatLeaveTheirOverheadAreAllAdmitted`, raised to 6,000 seeds, gave 5,170 random treasuries the largest list that each rule passes:

| allowance | lists with a refused row |
|---|---|
| Reserves, and one input a row | 149 |
| And fan-outs | 18, all under a volume limit |
| And up to 128 inputs a row, but no more than there are coins | 0 |

## Options

| option | verdict |
|---|---|
| Reserve a file's total in the treasury | On paper: exact, but a new kind of ordered state, with an expiry, for one command |
| Read the balance again before each few rows | On paper: it uses up no id, but slows to a row a round trip near the limit, and the dry run still promises nothing |
| **A worst-case allowance, worked out by the client** | Chosen. It lives beside the plan (`treasury/forecast.go`), whose test fails if the plan learns to spend more. |

The bound on fan-outs needs rows to come from the largest down: coins made for a large request then count as stock for the rest. In any order, each size of request could start its own. The test lets neighbouring batches overtake each other; the bound is argued, not proved.

The cost is caution. Under a volume limit, in a pool of many coins, the allowance is far above the usual fees, and a file near the limit has to be split. A refused dry run loses nothing, and a refused id is lost for good.

The balance gained one figure, `admissible`, found by bisection over the admission rule itself. The volume left would not do, since the inputs that an amount needs depend on coins that a client doesn't see.
