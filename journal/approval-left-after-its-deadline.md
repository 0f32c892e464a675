# An approval left after its deadline, and was paid

Found by an independent tester of the clients, with signers that froze during the TLS handshake. Cancels did the same, in Go and in Python.

**Cause.** A try outlives its call. Withdrawals check that their caller still wants them as the body leaves, and these two calls didn't. In Python, an interrupted call also went on trying until its timeout.

**Fix.** Both pass the same gate, which shuts at the deadline or when the call returns. An interrupt cancels Python's call. The tests are `TestACancelIsNotSentAfterItsContextEnded` and `test_none_leaves_after_its_timeout`.

**Cost.** A try that is still connecting when its call ends loses that connection.
