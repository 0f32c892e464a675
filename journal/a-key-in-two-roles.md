# The commands widened for a requester who also approves

**Found by** an independent tester of the clients. Such a key's `events` printed another requester's refusal of `order-1` after its own payment of `order-1`.

**Cause.** The commands kept to a former name, and not to a present one.

**Fix.** They keep to either, and say so, at all treasuries too. The way to everyone's, `requester=*`, was missing for a reader at `ADDRESS.all`, in the gateway's events and in Python. It now works in each, and only where the key is a reader's or an approver's.

**Tests.** `test/cli/former-requester.txtar`, `TestAReaderAsksForEveryonesOnlyWhereItReads` and Python's `test_approve.py`.
