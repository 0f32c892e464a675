# Slow readers took a signer past 1 GiB

**Found by** an independent tester of the API. One requester asked for a page of 344 KB on 2,000 connections, and didn't read. The signer grew to about 1.5 GiB.

**Cause.** A call's weight counted what it sent, and not what it asked for. Look-ups and batches had the same flaw. So had streams, which queued eight pages of 2,000 events each.

**Fix.** A call takes 256 bytes of room for each result before the group is asked, and a list that of two full pages. A stream gets no further page while 2,000 items wait for it. We left the copy in `cork`, since under TLS it gathers records of 16 KiB in any case, and the weight now covers it.

**Cost.** One requester can have about 60 lists, or 110 look-ups of 1,000 ids, open at one signer. More get `overloaded`, which the clients retry.

**Test.** `TestTheAnswersThatOneRequesterAwaitsFitItsShare`.
