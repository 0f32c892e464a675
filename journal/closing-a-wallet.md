# Closing a wallet

## The problem

After [a change of wallets](changing-wallets.md) the old one stayed the group's for ever. It needed five holders, so a third lost key ended the group. Every departure from the third on needed `--exposed`.
And five former operators could halt the group at any time, even with the wallet empty: they pay dust to an old address, and spend it. The protocol page has [the result](../docs/protocol.md#closing-a-wallet).

## Where the fact lives

| option | verdict |
|---|---|
| A vote of its own, kept in the plan's state | The first sketch, and its format was written. Clients derive addresses offline, and a salvage may have no data folder. Neither would know, and the rule about holders lies in the committee, which has no plan. |
| Two stages: the vote ends deposits, and a later link in the chain of eras closes the wallet | Between them, the chain would call a wallet open whose deposits are not credited. |
| **One amendment, and so one link** | Chosen. Deposits end exactly where the chain says. The pause, cancel, crash recovery, and following by clients all existed. It costs one of about 60 links. |

## Writing off

The shelves don't know which coins are old, so finding them takes many epochs. Admission must never count a coin that can't be spent.

| option | verdict |
|---|---|
| Close first, and drop the coins when picks meet them | Each treasury's worth would be too high by an unknown sum meanwhile, so an admitted request might never be paid. |
| Set them aside as for a stalled wallet, and drop all at the end | A cancel would undo everything. But a request that needs those coins waits for the closing, and the closing waits for the request. |
| **Write them off while the wallet is still open, and end the era once it is empty** | Chosen. A request that needs a coin simply spends it. The price is that a cancel brings nothing back. So nothing is written off while more is left than the vote's sum still covers. |

I first wrote a walk of my own through the shelves, with a cursor in the group's state. It turned the same queues as the search for moves, and so had to mend that search's place. It also read every coin again after each late deposit.
Moves wait while an era is closing, so the write-off now borrows their search. That removed about 100 lines.

A deposit to the wallet raises what is left, so anyone can hold a closing up by paying more than the vote's margin. That money is credited, and the operators can then move it.

## What the ledgers do

| option | verdict |
|---|---|
| The follower excuses an unknown spend whose inputs are all closed | The feed has only txids. And such a spend's output to the present home would be change, which no pool ever gets, though that is just how a late deposit is recovered. |
| The ledger forgets the wallet | Its totals would need sums for each wallet, or a pass over 30 million coins. Nobody could list late deposits. |
| **The ledger keeps the coins and the history, and leaves such spends out of the feed** | Chosen. The plan ignores the deposits. The audit's sums hold to the satoshi. |

Hiding a spend is safe only if it can't be the group's own, since an unknown spend is how a restored group learns that it has forgotten a payment. So the era waits until no template in flight has an old input.

A command's index on Bitcoin has no plan. Without a height it would have hidden the group's own earlier payments from the audit and the salvage. So the era's last epoch writes the height into the link.

The simulated ledger's node took five keys of wallet 0 as vouchers for anything, because they could halt the group anyway. After a closing they could have seated themselves, and had it watch addresses that the plan lacks.
It now takes only the keys of the latest wallet that it has. A signer can't know which that is, so it signs with all of its own.

## What I had missed

- A request may pay the treasury's own home in a closed wallet. The plan took that for change, which would have put a closed coin back into the pool. My first mend had it leave the treasury, and a tester found that no list then showed the money. It is now refused.
- A retired treasury may sweep to an address in the closed wallet, so the group itself gave its later deposits away. I had only warned of that in the manual. The tester lost 5.5 million satoshis that way, and both votes are now refused. Each voter checks that, since the plan derives no deposit address.
- The simulated node's index of txids confirms each hit in the entry, which no longer lists such a spend. So a repeat of one was called a double spend.
- On Bitcoin, an hour's deposits are paid and not yet deep enough. A tester closed a wallet over 7 million such satoshis. To have the era wait for that depth would hold moves and other votes up for an hour, and only shift the same gap. Each voter now counts them against the sum.
- A successor could close its empty wallet 0 before the sweep, and all the funds then went there. It now closes nothing before its resume, and the sweep and the move read its chain of eras first.
- A write-off first had an empty txid. The Go client drops such an event, so a gateway's stream of transactions would have stood still. Each now has an id of its own.
- The first seeds failed in the simulation's own code. Its clients refilled a treasury at wallet 0, and its check of moves took written-off coins for forgotten ones.


## Evidence

495 wallet seeds passed before the tester's findings were mended. In a sample of 105, 24 closed a wallet whose coins the leavers then spent.

| Planted bug | First seed that caught it |
|---|---|
| `closure-in-flight` | 450084000100 |
| `closure-credits-late` | 450084000100 |
| `closure-takes-claimed` | 450084000100 |
| `closure-keeps-coins` | 450084000115 |

The simulation found none of the tester's losses. Each was a payment to a closed wallet that somebody had good reason to make, and the simulation checks only that such a payment isn't credited.
