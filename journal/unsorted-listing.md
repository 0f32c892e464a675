# A bucket that lists in no order

**Found by** an independent tester of backups. After a restart the signer fetched and rewrote 52 of 55 archived objects, and health failed meanwhile.

**Cause.** `Store.List` promises an order, and callers search by halves. The bucket's passed on the server's.

**Fix.** It sorts. **Test:** `TestAListIsInOrderThoughTheServersIsNot`.
