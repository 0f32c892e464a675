# A new client lost a receipt that came before its name

**How it showed.** `TestAReceiptThatMixesErasIsInvalid` failed once on overloaded cores: a confirmed result had no receipt. It passed 900 more times. A pause before the client's question for its own name made it fail at once.

**Cause.** A receipt proves a result only under the client's name, which a new client learns from three signers beside its first call. It waited for that name for about twice the time of a call, which on loopback is tens of milliseconds. Then it believed three signers' words instead. The result was right, but with `KeepReceipts` or `--receipts` it lacked its receipt, though all signers were in touch.

**Fix.** A client that keeps receipts waits for its name as long as it waits for a missing receipt, which is 2 s. Other clients lose nothing by going on, and still do.

**Test.** `TestANewClientKeepsItsReceiptThoughItsNameComesAfterThePayment`.
