# Showing deposits before they count

**Problem.** A deposit was invisible until it was buried, so an exchange needed a second chain watcher only to tell customers that money was coming.

**Where the word comes from.**

| option | verdict |
|---|---|
| Report shallow blocks and mempools through the order | Not built. It changes the plan, lets strangers write to every signer's history for the price of a replacement, and honest mempools need never agree. |
| Each signer tells what its node has, and clients compare | Chosen. The polls already read every transaction, to find the group's spends, so it takes no further call of the node. |

**Pages.** Honest lists differ, so a page's end is one signer's claim. A liar that ends its page early either stalls the reader, or has true entries pass for omitted. So there are no pages: a list has the 5,000 largest deposits, and says up to which amount it omits any. Dust can't push out a real deposit, and dropped ones rank last, since replacements are cheap.

**Telling a drop from a credit.** Both make a deposit leave the list.

| option | verdict |
|---|---|
| Signers remember drops | Kept for the list, but too weak for webhooks: a restart forgets them, and liars who listed a deposit need never say that it went. |
| The answer names the node's position, and the gateway waits for the group to reach it | Lost. The highest position may be a liar's, and the third-highest may be older than that of the one honest signer that omitted the deposit. |
| A signer answers only while its node is at the plan's very position | Chosen. An honest omission then means credited or not held, and the events since say which. |

**Two races.** The answer to a read of the mempool can come after its transaction is buried, which showed a credited deposit as dropped. So a transaction is shown only once a block, or a listing that came after the read, has had it. And a transaction can go from the mempool to a buried block between two polls, so the index's own scan is what removes it.
