# One life for a request

**Problem.** A request could wait in three lines or two kinds of hold. Holding, releasing, cancelling, inheriting and paying each adjusted the sums by hand. All held requests shared one queue, so what some of them needed was an estimate from the last review. Fan-outs spent the rest.

Now each reason has a line with an exact sum, and every step goes through `leave` and `enter`. A line is reviewed when its smallest request, its largest or its sum no longer fits its reason. The flags for revocable requests and for a review after a resume are gone: a close, or a closed group's resume, moves requests to the line of those given up.

`undecided` and `paused` still record nothing. Recording them would change what clients are told. [The earlier objection](second-look.md) to it, a queue without bound, is now answered. No reason has a deadline yet, and the lines' format leaves room for one.

## Upkeep and held requests

| option | verdict |
|---|---|
| Owe a request that waits for volume, like a served one | The oldest would keep smaller ones from being released, and hold the fee rate down for a window. Two existing tests forbid that. |
| **Keep its funds from fan-outs only** | New requests are refused for volume meanwhile, so only a release can take them. |

In 30 random cases a deposit funds two held requests with 3,000 satoshis to spare. Before, 18 left one unpaid. Now none does.

## A batch that is sent largest first

Trips to the ledger, for one coin that the batch claims nearly whole. Each range covers 50 to 3,000 requests, falling from 10^7 or 10^10 to 5,000 satoshis.

| rule | 100,000 to spare | 1,000 to spare |
|---|---|---|
| In the order sent | 25 to 57 | 34 to 61 |
| An epoch's requests that must wait line up smallest first | 5 to 10 | 8 to 12 |
| **The same, without the fan-out by the backlog's mean** | 5 to 10 | 8 to 12 |
| The same, and no request gives an output's fee to upkeep | 5 to 14 | 19 to 26 |

I expected a lack of budget, and planned pieces cut to each request. The cause was the order. In a falling series all that remains is only about 26 times the next amount, so no coin is ever worth splitting. Sorting within one epoch starves nobody, and made the special case for the mean useless. Shared transactions keep the order of numbers.

The sorting also made the test of a large payment behind a vast one pass, since it sent both in one epoch. That fault remains when they come in turn, so the test now sends them so.
