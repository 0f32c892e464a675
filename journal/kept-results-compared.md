# Results that were set aside were compared badly

**Found by** an independent tester of the clients, twice. A list that was exported again with fresh ids was paid twice, once another run had set its results aside. And a retry of a refused row was stopped as another requester's payment.

**Cause.** A record that shared no id with the file was neither looked up nor compared by its payments.

**Fix.** Its rows with no txid are looked up. A new row with the address and amount of any recorded row is a repeat, unless some record has that payment in the same series of ids. The message looks each original up.

**Cost.** A payee who gets the same amount under unrelated ids needs `--repeats`, however long ago the last list was.

**Tests.** `TestResultsThatWereSetAsideShowAWhollyChangedID` and `TestARefusedRowInResultsThatWereSetAsideIsNoPayment`.
