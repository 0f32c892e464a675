# Parsing any transaction

**Problem.** The runbook has operators move funds with an ordinary wallet. Such a wallet gives its inputs the sequence 0xfffffffd or 0xfffffffe, and `ParseTx` took only a template's shape: version 2, final inputs, no scripts. The simulated ledger rejected the spend. On a real chain it would have confirmed, and then stopped every audit and salvage.

**Cause.** `Tx` embedded `Template`, and got its id and signature hashes from it. So it could hold nothing that a template can't.

| option | a 5-of-7 spend, with its id | nine bytes that claim 800,000 inputs |
|---|---|---|
| btcd's `wire.MsgTx` | 2.2 µs, 1,249 bytes | 4.7 ms, 83 MB |
| our reader, widened | 0.78 µs, 288 bytes | refused before it allocates |

These are single runs on a busy machine.

The first plan was to keep our reader for templates, and fall back to `wire` for the rest. The last column ended that. Anyone may submit to a ledger node, 4,096 transactions a call, and a fallback runs on exactly the input that the first reader refuses. `wire` allocates for a count before it reads the items. Widening our reader took about 30 lines, and leaves one parser in place of two.

**Design.** `bitcoin.Body` has every field that a txid covers. The encoding and the signature hashes are written once, on it. A `Tx` embeds one, and `Template.body` makes one, so that method alone says where a tag goes. btcd is the judge in tests: 500 random transactions must give its ids, sizes and BIP 143 hashes, and the node must confirm spends that btcd signed.

**What the simulated ledger enforces.** It rejects an input script, and a lock time in the future. It has no heights and keeps no coin's age, so it takes such locks as passed. It takes `OP_RETURN` outputs of no value, and the audit and the salvage count none as a payment. It still takes only `SIGHASH_ALL`, and only inputs of one address.
