# Receipts

In 0.1.0 one liar could tell a client that a withdrawal was confirmed. The client needed proof, and the group's cost had to stay nearly the same. [What a client believes](believing-signers.md) has the client's side.

## Options

Only the last was built. The others were ruled out by counting.

| option | what it costs |
|---|---|
| The client sends each batch to three signers | The group orders and checks everything three times. Nothing is left to keep as a receipt. |
| The client sends to one, and reads from three | Each read is ordered, so an acknowledgement takes about twice as long. Three streams of confirmations. |
| Signers sign each answer, and the one that was asked gathers three | Another message, and at least three more signatures made and checked, for each batch. Unbatched calls would pay that for each request. |
| Each block lists a digest for each epoch and ledger entry that its author has just derived | No more signatures. But a signer that skips rounds or catches up has to list hundreds, or leave gaps, and a receipt must carry the whole list. |
| **Each block's signature covers the heads of two hash chains** | 80 bytes a block. A head vouches for all before it, so any three later blocks will do. |

The chain also turned out to be what [recovery from one peer](certified-recovery.md) needed, so the formats changed once.

## Why two chains

Outcomes follow the order. But a client hears `confirmed` [two rounds before](early-confirmation.md) the order applies the ledger's entry, and one chain would have given those rounds back. The second chain has a link for each entry of the ledger, so honest signers build the same one at their own pace.

## Three signatures, or five

Three signatures show that an honest signer derived an outcome. The order is final by then, so that is enough for `received` and `refused`.

Three would also show that the ledger has a payment. But status must not go back, and a later read waits only for the marks of five signers. Those five may miss the one honest signer among the three, and then say `submitted`. So a receipt for `confirmed` has five.

`committed` and `submitted` have no receipt. Nobody acts on them for good, and they are settled by asking three signers.

## The signature

A receipt can't carry whole blocks. So a block's signature is over the treasury's address, the block's hash and the two heads, and that statement can be checked by itself. It names the address and not the charter, because the address is what a client already signs for. In 0.2.0 the price was that keys must never serve two charters: see [the mend](receipts-and-charters.md). A review showed that a liar could replay such statements to signers too, who now take one only from its own author.

## What is kept

Trees stay in memory for half a minute. Storing them would add at least 32 bytes to each request for good, for proofs that three plain answers can replace. That left a back end that had been down with nothing to keep, so older ones are now [made on demand](receipts-on-demand.md).

A signer that is catching up skips the confirmations' trees, to replay faster. That left a held call without its receipt whenever its signer had been frozen. Building them while a call was open still missed one in the next seven runs, since a waiter is not a call. Now only a signer that has just started skips them.
