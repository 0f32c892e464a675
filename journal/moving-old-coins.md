# Moving old coins

## The problem

After [a change of wallet](changing-wallets.md), the funds stayed where the old keys could spend them. The only remedy was a withdrawal to the treasury's own home, once
for each treasury and again for each late deposit. Moving everything is no answer either: 30 million coins would fill 6,100 blocks. So the group needs a budget, and must
spend it on the coins that are worth most. The manual has [the result](../docs/members.md#empty-the-old-wallets).

## Finding the old coins

A pool's shelves know coins only by value, and give up only the coin at one end. The options were argued from the code, and only the last was built.

| option | verdict |
|---|---|
| A pool for each wallet | Every count that admission and fee bounds rest on would span pools. |
| Pop coins, and put the new ones back | It works for treasury 0, whose shelves are queues. On trays, a coin that is put back is the next to come off. |
| Set the new ones aside meanwhile, as for a stalled wallet | Payments could not spend them until the shelf was done. |
| Detach a shelf's chain of trays, and sift it into a new one | Every pick would have to know of two chains, and every new coin would be written again. |
| **Walk the chain, and cut the old coins out of its middle** | Chosen for trays. Picks don't change, and a tray with no old coin is only read. |

A walk's place is a tray's number. Picks can empty that tray meanwhile, but numbers never recur and a tray never gains a coin. So a place is either still valid or plainly
gone, and the walk then begins again at the top. A late deposit starts a walk that ends at the tray that was then newest, so it costs a look at the till.

Treasury 0 has no such shortcut. A late deposit lies at the back of its shelf's queue, and the whole shelf is turned once to reach it, within the epoch's budget of work.

## Whose turn it is

| option | verdict |
|---|---|
| Each treasury moves when it is woken, as with merges | With a daily budget, the first treasuries' small coins would go before the last one's large coins. |
| Passes over all treasuries, with a falling threshold | Each pass loads every cold account, and a late deposit waits for the next. |
| **A queue for each rank of value, of which an epoch serves the highest** | Chosen. A rank spans a factor of 16, so there are 13. All treasuries are woken once, 128 an epoch, to take their places. |

The cost is more transactions, since a move keeps to one rank while other treasuries wait in it.

## Keeping payments first

A merge takes the smallest coins, which no payment misses. A move takes the largest, so the merges' rules were not enough: one move could hold all of a treasury's funds
until the next block. Moves in flight now hold at most half. A single coin that is larger must still go, and on Bitcoin it gets a second output. A payment can then build
on the first, while the last is kept for a child. The test on btcd pays from such a move before any block is mined.

**A wrong first choice:** moves shared the merges' 64 places until they were confirmed. The first run with 10,000 treasuries showed 3,853 moves with at most 4,161 inputs,
because each treasury's largest coin went alone. On Bitcoin, with six confirmations, those places would have allowed about 1,500 such moves a day. Moves now count their
inputs instead, and only until they are mined, which allows 1,024 a block.

## The day

The fees go through the same window as a volume limit: dated by the votes that commit them, and timed by the steady clocks. A day that resets would be simpler, but lets
twice the budget out around midnight. The group sets a deadline for its oldest fees, so an idle one goes on by itself.

## What payments pay for it

FIGURES

## What was left as it is

The plan's guard against a payment to its own home in a wallet that has yet to begin (`coming_home.go`) stays. A template could name its wallet to the ledger instead. But a
liar can submit any signed transaction, so the number would have to be in the signed bytes, which carry the tag. Moves never meet the case, since they pay the present home.
