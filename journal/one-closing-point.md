# Where a wallet's closing point lies

**The problem.** `--write-off` was called the most that a closing gives up. But the plan knew only confirmed deposits, and only each voter's command counted others. Testers lost a coinbase, a deposit within the simulated ledger's delay, and one that `unconfirmed` lacked. There were also two points: the plan stopped crediting at the era's last epoch, and `ledger deposits` went by a height. And any deposit during the closing could put it off, for ever if they kept coming.

Two aims pull apart. All that was known at the vote must count against the sum. Nothing that is sent later may count.

| option | why not |
|---|---|
| Better checks in the command | A vote through the API skips them, and a deposit can come between the check and the vote. |
| Wait until all that was known is deep, and close at that height | That is an hour on Bitcoin, and 17 with a coinbase. Whatever is paid meanwhile is credited and counts, so a trickle wins. |
| Signers report the sum in their blocks | It takes an eighth disguised field, and a rule for liars' sums. |
| Stop crediting at the vote | A known deposit that the sum doesn't cover would then hang until a cancel, and nobody would have checked anything. |
| Credit later deposits, and write them off beyond the sum | The sum would bound nothing, and frozen ones can't be written off. |
| Record later deposits as uncredited at once | After a cancel they would lie uncredited in an open wallet, where recovering one halts the signers. |

None of these was built. They were weighed on paper.

**What was chosen.** Signers already say `Ready` before an era ends. Now each says so only once its own node's word shows that the sum covers what the wallets hold and what is on its way. A quorum's word is the closing point. No block changed. Later deposits are set aside, and go through the one function that receives deposits when the closing ends, either way. Nothing is written off before the point, so a closing that can't finish costs no coin.

The simulated ledger lists no pending deposits. There a signer waits out the delay, and then for the plan to reach the feed's end. A deposit that is sent after the vote needs that delay too, so it comes after the point. This needed no change to the ledger's node.

**Knowing the group's own addresses.** A script doesn't show whose it is, so the plan must list the closing wallets' addresses. A cache in memory would have to be derived again inside some epoch after each start. So the list is stored, in at most 4,096 pages a wallet, and made 2,048 addresses an epoch. It has every home and 2^20 deposit addresses, at 12 bytes each. The other idea was to block a closing until each older sweep had been voted again. That needs no list, but it checks nothing, and doesn't help withdrawals or returns.

**Costs.**
- A closing needs five working nodes. On the simulated ledger it takes the delay longer.
- A deposit that is confirmed between the point and the era's end was credited before, and is now a late payment.
- In a group with closed wallets, each P2WSH payee costs a page's read for each of them, at admission and in its template.
- A deposit that only two nodes know of can still be missed. Waiting for all seven would let one dead node stop a closing.
- A payment that reaches the nodes in the moment between the vote and their answers counts against the sum too.
