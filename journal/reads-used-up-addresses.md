# Reads used up the ledger's addresses

**Found by** an independent tester of the servers, at 36f56d3.

**How it showed.** 100,000 refused reads of the feed, for made-up addresses and with no key. Once a treasury was added to the directory, the node exited at its start.

**Cause.** Following an address, or an empty deposit, stored an account for good, and a node had at most 100,000.

**Fix.** An account is stored with its first entry. Keeping room for the directory was not enough: payees' addresses are public, and a read of one now claims its payments. So the limit is gone. Memory holds the accounts in use, the large ones and a bounded number of others, and reads the rest on demand. The migration deletes empty accounts.

**Tests.** `TestReadsStoreNothing` (fails at 36f56d3) and `TestPayeesTakeBoundedMemory`. The tester's case passes on real processes.

**Cost.** Each call takes the node's lock twice more. A call about an address that is not in memory reads the disk twice.
