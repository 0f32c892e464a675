# Two runs of one sender shared a list

**Found by** an independent tester of the clients, by reading. With different `--only`, the second run replaced the first one's list, and removed it when it ended.

**Cause.** The lock ended before the sending began.

**Fix.** A run holds a second lock, for its sender's list, until it ends. Other senders don't wait for that one.

**Cost.** One sender's runs of one file take turns.

**Tests.** `TestASendersSecondRunWaitsForItsFirst`.
