# Damage in a ledger node's history

**Problem 1.** One flipped bit in an old entry let a look-up, or a signer that sent an old transaction again, stop the node for every treasury on it. A script showed it on the real program. The rule had been that any disk error stops the node.

That rule is right where a stop leads to a repair: the node rebuilds damaged tables as it closes. A bad value has no second copy, so the stop mended nothing, and the next such call stopped the node again.

**Choice.** A bad value fails the call that read it, and is logged once a minute. Other errors still stop the node. Failing every read softly was the other option. It would have left damaged tables unrepaired until someone restarted the node.

A submission is many signers' transactions in one call, so failing that call would let one old transaction hold up new ones for ever. A repeated transaction whose entry is damaged is accepted on the index's word, 64 bits of a hash, as a repeated deposit already was. If the index's own value is damaged, that one transaction is `rejected`, which signers retry.

**What remains.** A follower can't read past a damaged entry, and an audit can't pass damaged transactions. A bad value in the outbox, or one that the writer meets while it merges the index, still stops the node.

**Problem 2.** A folder of 0.1.0 with one damaged old transaction could not be converted, and the attempt left a folder that 0.1.0 no longer opened.

The store now converts a draft and switches last, which ends the second half. That would have left such a node on 0.1.0 for good. The conversion needed every transaction only because it worked out the unspent coins by replaying them. But 0.1.0 stored each txid's unspent coins, and ran on those. The conversion now reads them, in the order of the entries, and checks their count and sum against the totals. For its coins it depends on nothing that 0.1.0 did not.
