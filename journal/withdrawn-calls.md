# Clients sent what their caller had withdrawn

**Found by** an independent tester of the clients. With TLS signers frozen, Go's `Withdraw` returned `timeout` before a byte had left. Three seconds later the batch left, and was paid. Python did the same with a cancelled call.

**Cause.** A try outlives its callers on purpose, since cancelling the loser of a hedge closes its connection. It was signed before the dial, and nothing looked at the callers again. Python looked at the deadline there, but not at a cancellation.

**Twins.** `SendVia`; `Approve`, which could deliver an operator's vote after the command had given up; and net/http's own retry on a stale connection. `batch.need` also relied on the reaper, which may run a moment after a context ends.

**Fix.** The body is read through a gate, which asks whether any call in it has been withdrawn. If so, the try ends, no signer is blamed, and the rest is signed again. Python asks the same just before its body leaves, and also counts a call that has been told that it failed.

**Rejected on paper.**

| way | why not |
|---|---|
| Run the try under the callers' contexts | net/http queues the write once it has a connection, whatever the context says. |
| Check in `httptrace`'s `GotConn` | It can only close the connection, and misses a body that leaves slowly. |

**What can't be recalled.** Bytes that the kernel has taken may reach a frozen signer later. The call's error is not final for that reason.

**Cost.** net/http sends the head of a request apart from a body that it can't see to be in memory: one more write for each batch. A try that is withdrawn loses its connection, so the other calls of its batch may dial again.

**Tests.** `client/gate_test.go`, and Python's `test_what_is_cancelled_while_connecting_is_not_sent`.
