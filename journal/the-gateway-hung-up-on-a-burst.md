# The gateway hung up on a burst of calls

**Found by** an independent tester of the clients. It came with the bound on the gateway's connections, in 1032d455.

**How it showed.** Of 5,000 calls at once with the right token, 2,952 were reset. With 1,024 open files, 144 of 400 waiting calls were cut off.

**Cause.** An event loop connects all its sockets before it writes to the first, so all count as strangers together. Their room was fixed, though most places for known connections were free. Half of the files were also kept for calls to signers.

**Fix.** At a gateway, strangers may use up to 8,192 of those free places. To keep the bound on memory, a stranger's head counts as bulky from a fifth of the size. A quarter of the files is kept back.

**Limit.** A burst of over 10,240 connections that have yet to show the token still loses some.

**Test.** `TestAGatewayKeepsABurstThatConnectsBeforeItCalls`.
