# Three small rules of plan 7

## On Bitcoin, a lack of funds is never final

**The problem.** A refusal uses up an id for ever. Before one for funds, five signers ask their ledger where its feed ends. The simulated ledger knows. A Bitcoin node that is cut off doesn't: it calls its stale tip the end. So a request whose funds were 200 blocks deep could be refused.

**Options.** Earlier releases added tests of the node: its peers' heights, its tip's age, its own flag for syncing. Each left a case, the last being btcd nodes that trail together by up to a day. No test can be complete, since a node with stale peers looks like one on a slow chain. So the answer on Bitcoin is now always `short_of_funds`, which `if_short = "retry"` gave already. That is one condition, and no new mechanism.

**The cost.** A back end that refunded on `insufficient_funds` must now cancel the id first. The simulated ledger keeps the refusal.

**Left as it is.** A refusal for volume can rest on the coins at hand, since fees count and a larger coin saves some. It is true of the coins that the group has credited, which is all that the limit promises.

## A new policy holds what it forbids

**The problem.** With `share_wait = "40s"`, a request to an address was signed after five operators had denied that address.

**Options.** Listing such requests at `rules propose` would only warn. Refusing them would turn an acknowledged request into a final answer by a side effect of a vote. Holding them uses the line `forPolicy`, which reviewed requests had already: a later policy releases them with `--release-held`, or a cancel ends them. Holding was chosen.

It covers all that `Forbids` does: the lists of addresses, and the least and largest amounts. A lowered *volume* limit holds nothing, since it forbids no single request. Nor does dropping a key without a pause, because that is how keys are rotated.

**The cost.** A change of policy now reads each waiting request of its treasury, as a pause did already.

## A payment to an exempt address goes alone

A drain to cold storage shared a customer's transaction. The customer saw the cold address, and bore an equal share of its inputs: 7,895 satoshis in place of 2,870. `account.shares` already kept two kinds of payment alone, and this is a third.

It still waits out `share_wait` with the others, as it did. I tried ending the wait when such a payment arrives. The line is served in order, so that also sent the customers' half-filled transaction early, at a higher fee each. Putting it in an earlier line would let it overtake requests whose coins the guard keeps. Neither seemed worth a quicker drain, so the wait stays.
