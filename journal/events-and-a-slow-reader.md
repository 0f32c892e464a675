# events blamed the signers for its own reader

**Found by** an independent tester of the clients. With a pager that waited past `--timeout`, the command exited with 3 and pointed at the archives.

**Cause and fix.** The timer ran while the command printed. It now stops meanwhile, and so does that of the gateway's stream.

**Test.** `TestEventsDoesNotCountItsOwnWaitAgainstTheSigners`.
