# A payment may spend an output that is only planned

## The problem

A burst of 120 requests at a treasury with two coins took up to 1,119 ms, and about half of that at one with 1,000 coins. The delay between signers was 60 ms. The first epoch planned a fan-out, and the payments then waited until it had been signed, the ledger had shown it, three signers had reported that, and the order had applied their reports. That is a whole second trip, for a txid that was known from the start.

## Options

| option | verdict |
|---|---|
| Keep spare coins in every treasury | Not built. Ten thousand quiet treasuries would pay fees for bursts that never come, and a larger burst would wait all the same. |
| Treat every planned output as submitted | Not built, though it is the least code. The closest fit is mostly the last payment's change, so it would make one long chain. Each 128 templates have another collector, and each link would cost a trip to the ledger. |
| **Spend a planned output only when no other coin will do, and take the oldest** | Chosen. A fan-out may split a planned coin too. A burst of 1,000 at one coin gets all its templates in one epoch, in chains of at most four. |

A template that is spent in its own epoch gets its txid at once, and the others still get theirs together. Nothing changed in signing. A child that reaches the ledger before its parent is sent again when the parent shows, as after a lost mempool.

My first version let a payment take any number of planned outputs. A large payment then hung on dozens of unsigned consolidations, and its hundred signatures were made long before they were of use. It also left operators no moment in which to stop it. So a payment of over eight inputs still waits.

**Bitcoin is unchanged.** Its nodes limit chains, and each unmined template keeps an output for a child. A payment there chains only on a transaction that the nodes have taken. That costs it a few rounds, beside a wait of ten minutes for a block.

## Figures

Single runs, ab7d5f07 and this change in turn, on a busy machine.

| case | before | after |
|---|---|---|
| 120 requests at two coins, longest wait, ms | 1,119 | 488 |
| `--layout uniform --bursty 0.5`, quiet treasuries with few coins: p99; the worst second's | 512; 1,397 | 467; 499 |
| the same, with 300 coins in each treasury | | 461; 1,574 |

The last figure was not traced. That load has 1.44 inputs a payment, so a large request probably waited for a consolidation.

## The cost

Coins are split sooner. In one test, 3,000 small requests that come at once split the one coin into thousands before a large request is admitted, and that one gets `fee_limit`. It did so before only if they came slowly. Its estimate says `tight` in both cases, and its id stays free.

Ten tests kept requests waiting by withholding coins. Four now use a request that needs many coins. Five run under plan 6, and under plan 7 on Bitcoin. One, of admission, runs only under plan 6.
