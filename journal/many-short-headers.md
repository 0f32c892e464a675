# Short header lines exhausted a signer's memory

An independent tester of the API's guards crashed a capped signer with 1,900 calls that had no key.

**Cause.** Only a head's bytes were bounded. Parsed, a line of six bytes takes about 100.

**Fix.** `openfiles.Serve` counts lines above TLS, and answers 431 past 100. It also refuses a `Trailer` line with many names, which makes the same kind of map. The API, the admin port, the ledger node and the gateway use it, and the gateway's connections are now bounded. Counting in the listener was rejected, since that sees only ciphertext. The tester's load now peaks at 59 MiB.

**Cost.** net/http no longer sees a bare TLS connection, so the wrapper runs the handshake. Up to 4 KiB of a pipelined head escape the count until it ends. Only the API was loaded under a cap on memory.

**Test.** `TestACallWithManyHeadersIsRefusedBeforeItEnds`.
