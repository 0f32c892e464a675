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

**Found by a tester:** after a lost key, with two holders down, a late deposit woke an idle group. The move was planned before the order could show the outage, and then
nobody could sign it. A payment has the same gap, and can't afford to wait. A move can, so once a key is lost, the group runs 16 epochs after each rest before it plans one.
The same tester could not tell which treasury held its coins back, which brought `wallet waiting`.

## The day

The fees go through the same window as a volume limit: dated by the votes that commit them, and timed by the steady clocks. A day that resets would be simpler, but lets
twice the budget out around midnight. The group sets a deadline for its oldest fees, so an idle one goes on by itself.

## What payments pay for it

`quorate bench --signer-cores 1 --ledger-delay 0s` ran 2,000 withdrawals a second on a million coins, with the faults `rekey` and later `move`. The budget held nothing
back. Each row is one run on a busy machine, with folders in memory, and compares the 12 s before the vote with the 10 s after it. Every audit passed.

| treasuries | moves in those 10 s | median wait, ms | p99, ms |
|---|---|---|---|
| 1 | 2,037, of about 64 coins | 20.5 to 26.7 | 28.7 to 49.9 |
| 1 | 1,725, of about 64 coins | 25.3 to 31.9 | 53.5 to 64.7 |
| 10,000 | 1,973, nearly all of one coin | 26.3 to 25.9 | 44.3 to 47.9 |
| 10,000 | 1,898, nearly all of one coin | 25.9 to 27.1 | 37.9 to 49.5 |

So over 10,000 coins a second cost a payment about 6 ms at the median. The runs with 10,000 treasuries ended before their small coins' turn, so full moves from cold trays
are not measured. Three more such runs are left out: they reached their memory limit beside other work, and paused for up to 38 s, one of them before any move.

## What was left as it is

The plan's guard against a payment to its own home in a wallet that has yet to begin (`coming_home.go`) stays. A template could name its wallet to the ledger instead. But a
liar can submit any signed transaction, so the number would have to be in the signed bytes, which carry the tag. Moves never meet the case, since they pay the present home.
